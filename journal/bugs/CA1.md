# CA1. On busy machines the backlog of a partition hardly drains

State: open.

**Found by.** A tester of the budgets, in one run on real processes at 866a21bc.

**How it showed.** 270 nodes on six cores were 80% busy at 90 messages a second, and 45% of them were cut off for 25 s. About 2,200 messages were in flight at the healing, and 1,700 a minute later. Those went once the load stopped.
Of 14,282 messages 2,007 were late, and the slowest took 87 s. A like network drains a burst at 300 a second, and this one gave 100 to 140. [The run](../collapse-attempts.md#a-partition) has the frames.

**Cause.** Not known. From 25 s after the healing there were still 25 to 53 takeovers and 25 to 50 retries a second, and up to 460 frames of `Packet/Ask/again` and its answers. Rounds stayed small. Half of the sections had begun stale, which may matter.

**Fix.** In part: [searches for dark sections](../dark-sections.md) cost less, and a simulated backlog drains sooner. This run has not been repeated on real processes at its full size.
At five sixths of it, with 225 nodes on five cores and 75 messages a second, one run at a6956316 drained at 175 a second, and none of 11,925 messages was late. In the simulator 13 of 14,282 were late at full size, just before [HG87](HG87.md) was fixed.

**Test.** `make build`, then `bin/lanternet-lab bench workloads/busy-partition.json` on seven cores. In the simulator a like run drained twice as fast.

**Known issue.** On machines that are 80% busy, the backlog of a partition drains at a small part of their spare capacity, so receipts can come a minute after the healing.
