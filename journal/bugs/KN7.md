# KN7. Restoring most of a section loses mail that has receipts, and can fork its key

State: open.

**Found by.** A review of the limits against the second and third promises. [DK1](DK1.md) had been closed as a limit, with a fix for only a part.

**How it showed.** Four of seven members were restored from snapshots, while the other signer of a receipt was cut off. Six then said that the mailbox was empty, which completes a drain.

**Cause.** To its members, such a restore looks like a power cut. They ask their neighbours only for the latest key, and for at most five minutes.

**Fix.** DK1 shows that none is possible for fresh snapshots with no witness outside. Two partial cures are not built: neighbours could keep each disk's marks, and sources could keep bodies until the destination's next key.

**Test.** `TestAMajorityOfFreshSnapshotsGivesNoWrongAnswer`, in `internal/protocol/core`, is expected to fail. The scripts of [HO13](HO13.md) and [LO27](LO27.md) fork a key on real processes.
