# LX13. `mailbox --discard-except alice` drops the keys to alice's mail

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Her letter was readable before the discard. After it the device got neither that nor her next.

**Cause.** The identity's own unlocks travel in a stream from itself, which the discard took for other mail.

**Fix.** No discard drops those, in either client. Devices acknowledge them once their letters have gone.

**Test.** `TestADiscardLeavesTheUnlocksOfOtherMail`, and TypeScript's `keyed.test.ts`.
