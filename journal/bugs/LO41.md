# LO41. After a rollback, a Go reader can acknowledge mail that its application has never had

State: open.

**Found by.** An independent test of the fixes of rollbacks, on real processes, in 2 of 2 runs.

**How it showed.** Most of a section was restored, and a disk with the lost mail returned. Letter 7 was both on that disk and behind the gap. A worker acknowledged 1 to 7, and 8 to 12, which had receipts, were gone. ef109e11 brought this.

**Cause.** This is from reading the code. `ackRepeats` acknowledges the repeat in its stream, which also covers each earlier stretch to that stretch's end.

**Fix.** None has been tried. One idea: let a repeat's acknowledgement cover only its own stream.

**Test.** `TestOpenBugs/LO41` is expected to fail. `make open-bugs ONLY=LO41` runs [its script](../../internal/livetest/openbugs/scripts/lo41.py).
