# What waking costs

**Decision.** The log's small records go through io_uring where the system allows it. Huge pages stay a patch. What is left is spread thinly, and [the aim of 22 ms](#what-stands-in-the-way) was not reached on this machine.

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
Afterwards the monitor took 1.1% of the time, the syncs' goroutine 5.6% and the ring's thread 3.6%.

## Huge pages

Each is on top of the ring, but for the first row.

| | CPU saved in each pair | |
|---|---|---|
| Join the heap's pages after each collection | 6.8% | With the program's text too, 5.9% in another run |
| The same, for the first 21 MiB only | 2.9%, 2.8% | **Failed** in a busy section, where `perf` gave 4.9% to joining what the runtime had split again |
| Ask once, at the start | −0.7% | **Failed** |
| Join them only while collections are rare | 5.3%, 6.1%, 0.4%, 3.2%; 2.8% over 300 s | [The patch](waking-huge-pages.patch) |

The patch adds 1 to 3 MiB to the largest node. Over 300 s with eight links, the largest of 64 nodes had 62.1 MiB without it and 62.9 with it.
The bound is 64 MiB for the largest of 400, which was not run. So the patch lacks that run, and is worth taking if it leaves 2 MiB to spare.

## What else failed

| | |
|---|---|
| Compiling with a profile of 100 nodes | 35.0 ms without and 36.6 with it, in one pair. It also takes three minutes of CPU to build. |
| Reading the CPU's clock less often in the lab's meter | It took that call from 2.2% to 1.4%, which is not worth a less exact meter. |

## Idling

With no mail, each of 150 nodes took 0.75 to 0.86 ms a second, once it had run for 30 s. That is about 3 ms of each message.
A node has 1.2 turns and sends 0.6 frames in a second, so a turn costs 0.6 ms, with all its caches cold.

| Of that time | |
|---|---|
| Turns, with the lab's meter (7%) and the reading of `/proc/stat` (4%) | 43% |
| Writing frames, and the lab's delay before that | 16% |
| Go's scheduler | 15% |
| Reading frames | 9% |
| Keepalives, with their timer | 6% |
| Go's monitor | 5% |

The frames are nearly all [the probes](heartbeats.md) by which members find the dead. Fewer would slow evictions, so none was removed. Each other item is under 1% of a message, and was left.

## What stands in the way

This is `perf` over 100 nodes at 25 messages a second, with the ring. The lab reported 31.6 ms a message, on a machine where the same run had taken 40.9 ms without the ring, some minutes before.

| | Share |
|---|---|
| Turns | 59% |
| Writing frames | 8% |
| The scheduler, and `epoll` | 8% |
| Reading frames | 7% |
| The log | 9% |
| The collector | 4% |
| The API | 2% |

Within those, allocation is 8.5% and the lab's meters are 4%. In the profile before the ring, no caller had over 0.6% of the time in allocation, and decoding and encoding had 6% together.
A message has 0.85 rounds, 19 syncs and 58 turns, and the members check about 100 signatures for it. Fewer rounds need longer batches, and those already use all the time that the p99 leaves.
So the rest must come from fewer members who check and store each message, which is a change to the defences.

## A second look

Two builds ran side by side on five cores and an ext4 disk. Each had 120 nodes at the stand-in's load for 60 s, and the figures are of the last 40. Two copies of one build differed by 1%. The machine has no counters of instructions.

| Each by itself, in one pair | Before | After | |
|---|---|---|---|
| Compiling with a profile of 120 nodes: ms a message | 30.6 | 31.0 | **Failed** again |
| The first 8 bytes of each recent key, in its tree's node: ms a message | 27.1 | 26.6 | Kept |
| No keepalive after a probe's answer: packets a second among 60 idle nodes | 138 | 117 | Kept. Under load it was within the noise: 3,225 and 3,220. |
| Both of those, and [more slack for the outbox](utilization.md#room-comes-first): ms a message | 27.1 | 26.1 | |

| Share of the nodes' CPU | |
|---|---|
| Checking signatures | 16% |
| Changing boxes | 9% |
| Writing frames, with the lab's delay | 9% |
| The scheduler and the monitor | 9% |
| Votes: a share, a nonce and a plain signature | 7% |
| Reading frames | 7% |
| The log | 6% |
| Collecting and sweeping | 4% |
| Decoding | 3% |

Allocation is a tenth, within those, and no caller has over 0.7%. About 45% goes with the number of rounds. These would wake members less, and were only argued:

| Design | Why not |
|---|---|
| All sections open rounds on one clock's beat, so that a certificate arrives just before the next | A beat must outlast a round. At 170 ms that gives the rounds and the waits of today's deadlines. |
| One spare voter, and not two | 2% of the CPU, for a hedge whenever two members stall. |
| Checking releases in larger batches | Only the doublings are shared, which is under 1%. |
| Parcels that wait to share a frame | A leader sends each neighbour about 4 a second. A wait of 100 ms at each of 4.5 hops would save one frame in 30. |
| A vote that carries TCP's acknowledgement of its proposal | It does so by itself on a real path. The lab delays a frame before it is written, so there the kernel's 40 ms pass first for all but the nearest members. |

## One busy section

`speed-hot.json` waits for the machine's CPU, since its 200 nodes share the cores.

| | Receipts a second | p99 | |
|---|---|---|---|
| The whole file in the simulator, with a core for each node | 5,190 | 1.06 s | The nodes use 28 cores, without the clients. Senders still polled. |
| 100 real nodes on three cores, offered 490 a second | 350, 387 | 15.6 s | The cores are 93 to 96% busy: 2.4 with nodes, and 0.4 with the clients |
| The same, with a first window of 2,048 in place of 48 | 392, 391 | 5.3 s | As busy |
| The same at c29111bc, with the window of 48 | 312, 455 | 8.0 s | As busy. Once loaded, clients polled about once for each call, and polls were over half of the frames. |

Each is one run. A message takes 4.7 to 4.9 ms of the nodes' CPU and about 1 ms of the clients', so 5,200 a second need about 30 cores (calculated).
The slowest 1% are held for most of their wait, and the longest phase at p99 is `admit`, the source's queue. The others wait about 0.85 s for CPUs on their way.

The wide window adds no throughput, and only evens out the waits. It was not kept, because the narrow one guards against [collapse](bugs/CR1.md), and the gates that would show the price need seven cores.
In `perf`, a fifth of the time is in batches of signatures, 15% in writing the boxes and 18% in allocation and the collector. No single change there gives the spare cores that a p99 of 1 s needs on one machine.
