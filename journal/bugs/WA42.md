# WA42. A running reader is told that it has missed mail which it has read, and that can hide a real loss

State: open.

**Found by.** An independent test of the fixes of missed mail, on real processes, in 2 of 2 runs.

**How it showed.** A section that was short of room forgot finished streams. `recv`, a gateway and TypeScript then each reported as missed the three letters that they had read. `recv` gave no warning for a later message that it did miss.

**Cause.** This is from reading the code. A count asks about every stream that no flush has confirmed. Members say that nothing of a forgotten stream was acknowledged.

**Fix.** None has been tried. One idea: ask with the position that was reached, and bound the count by the member's head.

**Test.** `TestOpenBugs/WA42` is expected to fail. `make open-bugs ONLY=WA42` runs [its script](../../internal/livetest/openbugs/scripts/wa42.py).
