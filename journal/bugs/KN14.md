# KN14. Some waits of a node have no end

State: open.

**Found by.** A review of what [the surroundings](../surroundings.md#not-done) and the files of fixed bugs admit.

**How it showed.** A node whose disk may not know its seat had not left after ten minutes, while another section was out of its reach.

**Cause.** Each wait below is the price of the fix that is named. A timer that ended the wait would bring that bug back.

| File | What remains |
|---|---|
| [OD1](OD1.md), [OD2](OD2.md), [CH3](CH3.md), [OP10](OP10.md), [WA63](WA63.md) | An evicted member's return, and `leave`, wait for as long as a section that they need is out of reach. |
| [QU1](QU1.md) | A key can be sealed and never decided. |
| [LD7](LD7.md) | If a section's history is lost, its nodes are never ready. |
| [EX5](EX5.md) | A section with far more disk in use than its sibling cannot merge. |

**Fix.** None has been built for those. For `leave` none seems possible while exit code 0 means that no section lists the node: one that sits in the section out of reach, and has lost its disk, sees the same as one that sits nowhere. The command itself ends at `--timeout`, and names that section.
Stalled disks ([HG50](HG50.md)), very slow ones ([HG61](HG61.md)) and failed lookups ([HG63](HG63.md)) are fixed. So is one more part: a gateway that held 252 MiB of letters took 595 MiB, since Go lets a heap double between collections. It now collects after 48 MiB of garbage, and took 340 MiB (`TestAFullBacklogTakesLittleMoreThanItsSize`). A heap over 48 MiB is collected more often for it.

**Test.** `TestALeaveEndsThoughAnotherSectionIsOutOfReach` is expected to fail. The other waits have no expected failure.
