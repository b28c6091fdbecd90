# GX28. `doctor` printed nothing while the node's disk was stalled

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** With the node's file system frozen, `doctor` had printed nothing after 60 s. After the thaw it called the disk fine.

**Cause.** It waited for its trial of syncs, which no timeout could end.

**Fix.** A check of the disk fails when the 8 s have run out. That alone printed the findings, but the process did not exit: the kernel keeps it until the write returns. So there is no trial if the node itself says that its disk has stalled. With a frozen disk and no such word from a node, `doctor` reports the stall in time, and exits at the thaw.

**Test.** `TestACheckOfAStalledDiskFailsInTime`.

**Cost.** None.
