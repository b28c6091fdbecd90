# CR3. A handover waited out a backoff that had ended

State: fixed. The fix for [RC1](RC1.md) caused it.

**Found by.** A tester of that fix, on real processes.

**How it showed.** Busy loops took the CPU of 25 nodes for a minute, and ended as the first leader of a handover was killed. The section then stayed sealed for 56 and 72 s on idle machines, where it had been 21 s. A short partition in place of the kill gave 44 s.

**Cause.** The agreement's deadlines, and the timers of rounds, copies, probes and questions, had the backoff added when they were set. They kept it when it ended.

**Fix.** A wait that the backoff lengthens looks on each second whether it still does: `Env.Defer`, `Env.SetBy` and `Agreement.Delay`. What a sealed member remembers of the strain counts for less as its machine goes idle.
The tester's two runs now take 22 and 8 s. One timer still keeps what it was set with: a member's turn to petition for a key, by up to 15 s.

**Test.** `TestAHandoverWaitsOutNoBackoffThatHasEnded` and `TestARoundWaitsOutNoBackoffThatHasEnded`, and a planted bug.

**Cost.** A swamped node with such a wait wakes once a second.

**Attacked.** A tester ran four stalls on single, shared cores. The longest waits were 11.1, 28.5, 29.7 and **31.2 s**, so there is no margin, and one run broke the promise. It was not repeated on a quiet machine.
