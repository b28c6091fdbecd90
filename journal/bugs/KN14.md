# KN14. Very slow disks stop a handover, and some waits of a node have no end

State: open.

**Found by.** A review of what [the surroundings](../surroundings.md#not-done) and the files of fixed bugs admit.

**How it showed.** In the simulator, a section whose syncs take a minute had no next key after 24 minutes. A stalled disk also froze a whole node ([HG50](HG50.md), fixed).

**Cause.** A sync counts for at most 10 s in the agreement's timeouts ([SG1](SG1.md)).

These others are known from the files that are named, and have no expected failure.

| File | What remains |
|---|---|
| [The surroundings](../surroundings.md#not-done) | After a slow lookup at its start, a node can take a public network for a private one. |
| [OD1](OD1.md), [OD2](OD2.md), [CH3](CH3.md), [OP10](OP10.md) | An evicted member's return, and `leave`, wait for as long as a section that they need is out of reach. |
| [QU1](QU1.md) | A key can be sealed and never decided. |
| [LD7](LD7.md) | If a section's history is lost, its nodes are never ready. |
| [EX5](EX5.md) | A section with far more disk in use than its sibling cannot merge. |

**Fix.** None has been tried for those. One part is fixed: a gateway that held 252 MiB of letters took 595 MiB, since Go lets a heap double between collections. It now collects after 48 MiB of garbage, and took 340 MiB (`TestAFullBacklogTakesLittleMoreThanItsSize`). A heap over 48 MiB is collected more often for it.

**Test.** `TestAHandoverEndsOnDisksWhoseSyncsTakeAMinute` is expected to fail.
