# OD1. Members that were evicted while they were cut off delete mail that only they hold

State: open. It is part of DX1.

**How it showed.** A hostile third, one snapshot twelve seconds old and a cut of a minute make a root without a message that has a receipt. Its eight holders are evicted, and drop it.

**Cause.** An evicted member takes its successors to have all that it has.

**Test.** `TestFreshSnapshotsLoseNoMailThatHasAReceipt`, with a hostile third.

**Known issue.** A hostile third, a member restored from a snapshot only seconds old, and a cut of the other holders can together lose mail that has a receipt. A fix is not yet tried.
