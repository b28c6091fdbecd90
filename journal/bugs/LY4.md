# LY4. If two neighbours are restored while a third section is out of reach, mail with a receipt is lost and drains are complete

State: open.

**Found by.** An independent test of restores and the register, on real processes.

**How it showed.** Sections 0 and 10 are restored from snapshots that are 35 s old. Section 11 is intact, and has the counters, the sender and the retained letter. It is out of reach for the first 15 s after the others start. Then all are ready, `recv --drain` exits with 0 and no warning, and the letter does not come. If 11 is in reach from the start, the restore is found.

**Cause.** From reading the code: `KeyCheck.keepersHeard` (`internal/protocol/recovery/keycheck.go`) gives silent keepers one `Timeout` once any one neighbour's quorum has answered. The two restored sections answer each other, with counters as old as their disks. `end` then stops the asking for good, drops the gaps, and leaves no doubt. `Deposits.Leave` goes on to overwrite the evidence in section 11, whose keepers return a counter only when asked. So the check does not go on until the keepers are heard, as [LX10](LX10.md) meant it to. [WY5](WY5.md) has the same cause.

**Tried.** Nothing yet. The timeout could pass only the key. The member would go on asking each silent keeper for `RestoredFor`, keep the gaps, and leave no counter with a keeper that has yet to answer. That brings the notice and the refill when the keeper returns. For drains meanwhile, a neighbour whose keeper is in doubt or has just restarted should not count while another is silent. Or a keeper could return the old counter whenever a deposit comes from a new run, as `Counters.Receive` does among fellows.

**Test.** `TestARestoreOfTwoNeighboursIsFoundThoughTheOthersAreLate`.
