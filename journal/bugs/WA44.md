# WA44. A gateway's DELETE does not cover the letters before a gap

State: open.

**Found by.** An independent test of the fixes of rollbacks, on real processes, in 4 of 4 runs.

**How it showed.** Letters 1, 2, 3 and 7 came in one stream. After a 204 for 7, each new event stream brought 1, 2 and 3 again.

**Cause.** This is from reading the code. `heldLetter.isUpTo` compares streams exactly, while events and the client's acknowledgement go by the original stream.

**Fix.** None has been tried. One idea: drop exactly what the client acknowledges.

**Test.** `TestOpenBugs/WA44` is expected to fail. `make open-bugs ONLY=WA44` runs [its script](../../internal/livetest/openbugs/scripts/wa44.py).
