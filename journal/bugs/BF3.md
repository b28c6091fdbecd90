# BF3. A hostile coordinator gets a receipt from members that have not caught up

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Three of seven restart while two are cut off, and wait for those. A coordinator marks an ordinary round as a reader's. The three sign, and the sender has its receipt.

**Cause.** Members that wait still confirm mail to readers, and that signature was the same as one toward a receipt. They do hold the mail. But one whose old disk has not been found out may have sealed the key, and then the mail is in no closing state.

**Fix.** A reader's round signs its batch for the purpose `witness`, and not `hold`. Only a reader's check takes that, and only of an inbox. No flag says which it is, so no check of a receipt can overlook one.

**Test.** `TestACoordinatorGetsNoReceiptFromMembersThatAreUnsureOfTheirDisks`, and four steps in `testdata/vectors/attacks.json`, which both clients and the outside checker run.

**Cost.** A reader must know the new purpose. No bytes are added.

**Attacked.** A reader's statement that a whole section had signed was given to the sender's section in a release, in a proposal, and from a member's disk through a handover. None trimmed the outbox or told the sender, as the same claim signed for `hold` did each time. In both clients and the outside checker, only the reading of an inbox reaches the check that takes it.
