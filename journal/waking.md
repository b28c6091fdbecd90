# What waking costs

**Decision.** The log's small records go through io_uring where the system allows it.

A node of `steady.json` sleeps between frames, so it does all its work with cold caches, and each wake-up of a thread costs as much as a signature.

## The method

Two builds ran side by side on the same three cores of a busy virtual machine, on an ext4 disk. Each had `steady.json` cut to 60 nodes and 15 messages a second, for 50 s and without churn.
Both had the prototype in which voters check ranks, so there were no polls. The figures leave out the first and last 10 s.
The machine's speed moved by a fifth between runs, so only the figures of one pair compare. Two copies of one build differed by 3%.

## The log

[HG50](bugs/HG50.md) made the log's write and sync ordinary system calls. Each such call wakes Go's monitor thread, which polls every 20 µs, and then starts another thread.
In `perf`, the sync took 10.5% of the nodes' time, the monitor 5.2% and the scheduler 7.0%.

| ms of CPU a message | Ordinary calls | A ring |
|---|---|---|
| First pair | 42.8 | 37.4 |
| Second pair | 36.2 | 30.7 |

The check that the store's files still exist followed each sync with an ordinary `stat`, which would have woken the monitor all the same.
It now asks the kernel's cache first, by calls that cannot wait, as reads of tables do. That is part of the figures above.

| Option | |
|---|---|
| Raw calls | They freeze the process when the disk stalls. That was HG50. |
| A second processor for Go | Each hand-off between goroutines would wake a thread. Not tried again. |
| Linux's older asynchronous calls | Containers allow them, but submitting a write may wait for the disk. Not built. |
| The ring, with the write tried on the caller's thread | 2% less in one earlier pair. It may wait on a frozen file system. |
| **The ring, with the write on a thread of the kernel's** | Chosen. |

**It needs a second path,** since macOS has no ring and most containers forbid one. We do not allow that for plumbing. But this is a seventh of the main job's CPU, and the second path
must exist anyway: it takes the large records, and those that wait for room. Nothing is configured or probed beyond the one call that makes the ring.

**strace cannot delay a ring's write,** so HG50's script would have passed without stalling anything. It now forbids the ring, and demands that a write was delayed.
`TestANodeAnswersWhileItsDeviceStalls` covers the ring. It stalls a loop device under a real node, and then freezes the node's own file system. Both times the node answers `status`, reports the stall, and goes on afterwards.
