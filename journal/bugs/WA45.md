# WA45. New mail can overtake a sender's earlier mail that was discarded while the reader was held up

State: fixed.

**Found by.** An independent test of order, on real processes, in 4 of 4 runs.

**How it showed.** A reader had parked two streams of a sender, and was held up by its pipe. Those letters were discarded, or acknowledged by another reader, and a third came. It printed 3, 1, 2. No fault is needed.

**Cause.** A letter need not wait if a quorum says that the mailbox has no other mail of its sender's. That says nothing of mail which the reader has parked, and which has left the mailbox since. Both clients made that mistake, when a letter came and again when a drain ended.

**Fix.** A reader keeps the lowest place of each sender's parked flights. No sum lets a letter of a higher place through.

**Test.** `TestNewMailStaysBehindParkedMailThatHasLeftTheMailbox`, and `reader.test.ts`. The case on real processes passes.

**Cost.** Such a letter waits for the drain that the parked ones need anyway, and at most one more.
