# WA41. A device that is removed and added again fails a second drain for the same missed mail

State: fixed.

**Found by.** An independent test of the fixes of missed mail, on real processes.

**How it showed.** A drain had failed for one missed message. The device was removed, ran `recv`, and was added again. Its next drain exited with 1 for that message. 626e01b6 exits with 0, so ccbd9406 brought this.

**Cause.** A reader without a place asks as no device, so members leave out what it has acknowledged if that waits for another. Its total was too low, and `recv` saved that as settled. TypeScript's `missed` was as low.

**Fix.** Such a reader asks about all its streams, and so gets the exact total. `recv` never lowers what is settled.

**Test.** `TestARemovedDeviceIsToldOfAllThatItHasMissed`, `flush.test.ts` and `TestOpenBugs/WA41`.

**Cost.** A removed device's count takes a question for each 256 streams that it has read.
