# KN14. A stalled disk freezes a whole node, and some waits of a node have no end

State: open.

**Found by.** A review of what [the surroundings](../surroundings.md#not-done) and the files of fixed bugs admit.

**How it showed.** The writes to one member's store were held up. That member no longer answered even `status`.

**Cause.** A node has one processor by default, and its store makes raw system calls, which do not give that processor up.

These others are known from the files that are named, and have no expected failure.

| File | What remains |
|---|---|
| [The surroundings](../surroundings.md#not-done) | A gateway whose webhook is down takes over twice the memory of what it holds. After a slow lookup at its start, a node can take a public network for a private one. |
| [OD1](OD1.md), [OD2](OD2.md), [CH3](CH3.md), [OP10](OP10.md) | An evicted member's return, and `leave`, wait for as long as a section that they need is out of reach. |
| [SG1](SG1.md) | Syncs of over 10 s stop a handover. |
| [QU1](QU1.md) | A key can be sealed and never decided. |
| [LD7](LD7.md) | If a section's history is lost, its nodes are never ready. |
| [EX5](EX5.md) | A section with far more disk in use than its sibling cannot merge. |

**Fix.** None has been tried.

**Test.** `TestOpenBugs/KN14` is expected to fail. `make open-bugs ONLY=KN14` runs [its script](../../internal/livetest/openbugs/scripts/kn14.py).
