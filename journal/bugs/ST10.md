# ST10. A section that forgets old streams can confirm a flush before it has the letter

State: open.

**Found by.** The developer who had sections [close streams](../closing.md), who listed it as a cost. A reviewer filed it, since the answer is wrong within the assumptions.

**How it showed.** Members that had nothing of a stream said that its first letter was acknowledged. The stream was older than their horizon. The rest is by reading, and has not been seen on nodes.
A reader can have such a letter on its source's certificate, before a quorum has recorded it. If the member that served the letter then keeps the acknowledgement back, the others record the letter as unread.
A reader with state skips it, and acknowledges it again. One that has lost its state gets it twice, though its flush had succeeded.

**Cause.** An absent inbox behind the horizon may have been forgotten, or may be yet to come. Members take it for forgotten, or a reader that returns late could never flush.

**Fix.** None has been built. A member could say "forgotten" in place of a number, and a reader that has just had the letter would then wait. That changes a signed word, and both clients.

**Test.** `TestNoFlushIsConfirmedBeforeItsLetterHasArrived`, in `internal/protocol/poll`, is expected to fail.
