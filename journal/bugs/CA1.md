# CA1. On busy machines the backlog of a partition hardly drains

State: open.

**Found by.** A tester of the budgets, in one run on real processes at 866a21bc.

**How it showed.** 270 nodes on six cores were 80% busy at 90 messages a second, and 45% of them were cut off for 25 s. About 2,200 messages were in flight at the healing, and 1,700 a minute later. Those went once the load stopped.
Of 14,282 messages 2,007 were late, and the slowest took 87 s. A like network drains a burst at 300 a second, and this one gave 100 to 140. [The run](../collapse-attempts.md#a-partition) has the frames.

**Cause.** In the simulator the stall is about 4,000 new connections, which take the spare CPU for 10 s, and the rounds that members had opened during the cut. In the real run, from 25 s after the healing there were still 25 to 53 takeovers and 25 to 50 retries a second, and up to 460 frames of `Packet/Ask/again` and its answers. Rounds stayed small. Half of the sections had begun stale, which may matter.

**Fix.** In part: [searches for dark sections](../dark-sections.md) cost less, and a simulated backlog drains sooner. This run has not been repeated on real processes at its full size.
At five sixths of it, with 225 nodes on five cores and 75 messages a second, one run at a6956316 drained at 175 a second, and none of 11,925 messages was late. In the simulator 13 of 14,282 were late at full size, just before [HG87](HG87.md) was fixed.

[Proof of a cut](../healing-by-destination.md) does not apply, since this partition cuts through every section. With it 21 simulated messages were late, and 31 before it.
[Keeping such sections quiet](CR1.md) moved the slowest receipt from 53.3 and 49.0 s to 52.0 and 47.2 s, on two seeds of a shorter run, and was not kept.

**On 500 machines** that were 61% busy when quiet, four hosts' sections stalled for a minute during the evictions after a loss, and [424 receipts were late](../the-climb.md#the-largest-run-with-late-mail-counted-as-a-lag). The cause is not shown, and today's build has not run on machines as slow.

**Test.** `TestAPartitionsBacklogDrainsLikeABurst`, in the simulator, is expected to fail. It has a fifth of the size, on 0.7 of a core. In the 15 s after the healing 41 receipts came, and 355 after a burst of the same backlog.
For the whole run: `make build`, then `bin/lanternet-lab bench workloads/busy-partition.json` on seven cores. In the simulator a like run drained twice as fast.

**Known issue.** On machines that are 80% busy, the backlog of a partition drains at a small part of their spare capacity, so receipts can come a minute after the healing.
