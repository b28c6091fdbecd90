# BI1. A member that passes words on out of order gives a stream too low a rank

State: fixed. It was left by RC5.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A hostile member polled its section before and after a sender's earlier stream had its receipt. It gave the client three honest members' later words, and then their earlier ones. Both clients gave the new stream the rank of the earlier one, so a reader could take the two in either order.

**Cause.** A client took the first word that it heard of a member for the first that the member had given. That one showed nothing pending, so the older word, which did not count the stream yet, passed as owing nothing.

**Fix.** A member's count only grows, so a word with a lower one is older, and takes the place of the first.

**Test.** `TestWordsOutOfOrderGiveNoLowRank` in `client`, and `order.test.ts`.

**Cost.** None.
