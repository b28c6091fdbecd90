# BA12. One member can take all of a fellow's time with moves of its own

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Four messages had 4,096 signatures checked and as many moves stored, and their sender paid for under a millisecond. A full frame would have taken seconds.

**Cause.** A message may hold 1,024 moves, and each that was later than the one before was news, though all were of one node.

**Fix.** Only the first new move of each node in a message is taken. An honest message has no more.

**Test.** `TestAMemberCannotHoldUpATurnWithMoves`, in `internal/protocol/core`.

**Cost.** None.

**Attacked.** Two frames of 4,000 messages, with one move in each, had 50 signatures checked in all, and their sender was paused.
