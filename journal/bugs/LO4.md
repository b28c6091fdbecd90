# LO4. After a rescue, an accepted message waited behind mail that had been read, and was then dropped

State: fixed.

**Found by.** An independent test of the operator's tools, on ten real nodes.

**How it showed.** A section was founded again from a member that lacked messages 4 to 13, which had been read. All members returned. Message 14 was accepted, waited for a day, and was given up.

**Cause.** A returning member offered only unread mail, and a taker asked a source to certify only that. So nothing told the section how far the stream had come.

**Fix.** A member that a refounding has left out offers all its boxes. A taker has the source certify an inbox's head again even if all of it has been read. If no such member returns, [the mail behind the gap is delivered](KN1.md).

**Test.** `TestRescue/LostMembersHandInWhatWasRead`, in `internal/lab/sim`.

**Cost.** Such a member takes a new place only after that handoff, though it holds no unread mail.
