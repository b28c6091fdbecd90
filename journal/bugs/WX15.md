# WX15. If two machines change devices at once and both stop halfway, mail is delivered that no device can open

State: open.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Two runs of `devices --remove` and a sender all exited with 0, and the remaining device got only the earlier letters.

**Cause.** Under rival lists a receipt names no lock, so its sender owes no unlock. A removal unlocked nothing.

**Fix.** A change that has met rivals signs a list that ends them, as before, and then unlocks all that waits before it returns.

**What is left.** If both machines stop before that, mail stays locked until `devices --unlock`. To sign no receipts meanwhile would let any identity fill other sections' outboxes with accepted mail. To name either rival's lock would give it to a removed device, as the model shows.

**Test.** `TestSeedsOfRivalChangesOfDevices`. `TestALetterIsOpenThoughRivalChangesAreLeftUnfinished` is expected to fail.
