# LO41. After a rollback, a Go reader acknowledged mail that its application has never had

State: fixed. It was never released.

**Found by.** An independent test of the fixes of rollbacks, on real processes, in 2 of 2 runs.

**How it showed.** Most of a section was restored, and a disk with the lost mail returned. Letter 7 was both on that disk and behind the gap. A worker acknowledged 1 to 7, and 8 to 12, which had receipts, were gone. ef109e11 brought this.

**Cause.** `ackRepeats` acknowledges the repeat in its stream, which also covers each earlier stretch to that stretch's end.

**Fix.** A repeat's acknowledgement covers only its own stream. `AckInStream` covers a stretch before a gap only if that ends no later than the letter. Nobody else has yet tried to break this fix.

**Test.** `TestOpenBugs/LO41` runs [its script](../../internal/livetest/openbugs/scripts/lo41.py), which now demands all twelve letters.

**Cost.** None.
