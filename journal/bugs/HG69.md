# HG69. After a restart, a sender's accepted mail holds up the rest until its destination is back

State: fixed.

**Found by.** An independent test of [the checks of ranks](../rank-checks.md), on real processes, in 2 of 2 runs.

**How it showed.** While the recipients' section was down, a gateway had a batch accepted for each of 12 recipients, saved one more letter each, and was restarted. At least 10 of those letters were not offered in 40 s.

**Cause.** A restarted sender takes its messages as checked only up to the one whose rank the members name. A batch's ranks tie, and members broke the tie by hash, so they named one in the middle. The next failed its check, and waited for its own receipt. TypeScript has the same rule, where [HG71](HG71.md) hid it.

**Fix.** If the last message that a member holds of the stream has the highest rank, the member names that one. This mends both clients. A held message has been shown, and so checked.

A client could instead have cleared all successors of equal rank. That would also clear some that no node has seen, behind which another client's tie can hide. Nor does it help once the named message has its receipt, and has left the queue.

**Test.** `TestACheckOfARankNamesTheLastHeldMessageOfThatRank`.

**Cost.** A member that objects to a rank reads one message.
