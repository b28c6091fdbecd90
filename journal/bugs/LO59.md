# LO59. A gateway asked a founder for its proof only once

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** At the upgrade one founder started 25 s after the gateway, and later left. A receipt that was first fetched after that got exit 9 for good.

**Cause.** A receipt left the gateway's queue once it had a stamp, though it lacked [a founder's proof](HO1.md).

**Fix.** It stays queued until it has both. If its key expires first, the gateway has it [renewed](GS1.md), within that bug's limits, after which it needs no proof.

**Test.** `TestAReceiptStaysQueuedUntilItsFoundersHaveAnswered`, in `internal/gateway`.

**Cost.** While such a founder is away, and for at most a key's life, the gateway saves its stamps up to 10 s later.
