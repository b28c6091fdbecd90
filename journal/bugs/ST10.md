# ST10. A section that forgets old streams could confirm a flush before it had the letter

State: fixed.

**Found by.** The developer who had sections [close streams](../closing.md), who listed it as a cost. A reviewer filed it, since the answer is wrong within the assumptions.

**How it showed.** Members that had nothing of a stream said that its first letter was acknowledged. The stream was older than their horizon. The rest is by reading, and has not been seen on nodes.
A reader can have such a letter before a quorum has recorded it. If the member that served it keeps the acknowledgement back, the others record it as unread. A reader that has lost its state then gets it twice, though its flush had succeeded.

**Cause.** An absent inbox behind the horizon may have been forgotten, or may be yet to come. Members take it for forgotten, or a reader that returns late could never flush.

**Fix.** Members confirm such an inbox only as far as the question's `reached`. For one key lifetime after it has had a letter of so old a stream, a reader now gives 0 there, so only a stored acknowledgement counts. That outlasts any partition within the assumptions. Both clients save the time, in the record that says since when a letter is lacking.

**Test.** `TestNoFlushIsConfirmedBeforeItsLetterHasArrived` and `TestAReaderThatReturnsLateFlushesAForgottenStream` in `client`, `TestAnAbsentOldInboxIsConfirmedOnlyAsFarAsTheReaderHasReached` in `poll`, and `flush.test.ts`. The first was an expected failure in `poll`, and moved with the rule.

**Cost.** If a stream of over 54 hours is forgotten or rolled back between the reading of a letter and its flush, that flush waits until six hours after the reading.

**Options that lost.** A word "forgotten" changes a signed format, and the reader would still need the same rule for when to believe it. To wait only 30 s does not outlast a partition.
