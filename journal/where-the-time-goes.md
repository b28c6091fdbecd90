# Where the time goes

## The question for 25 machines

On one machine of 32 cores, [guesses](guesses.md) took p99 from about 1.7 s to about 0.7 s. That run has few sections, so routes are short, and it shares one kernel and one disk.
Does the gain hold with 50 sections on separate machines, where does the wait go there, and why are the slowest messages slow? 25 machines are the smallest stand-in with earlier figures to compare.

## The table

**This is 25 machines of two cores, with 1,250 nodes and 312 messages a second: a 160th of the target.** It is one run of the stand-in at 1484ba95, with seed 7. The largest stand-in has not been run.
It passed: all 97,277 messages had receipts in time, and were read once and in order. [The report](where-the-time-goes-25-report.txt) has every stretch, and [package `report`](../internal/lab/report/doc.go) defines the terms.

The limit is the emulated delay on each message's own path, which is what would be left if all else took no time. These are about 2,200 followed messages of the quiet stretch.

| Phase | Typical (ms) | Its limit | Slowest 1% (ms) | Its limit |
|---|---|---|---|---|
| Sign | 15 | 5 | 203 | 5 |
| Forward | 44 | 40 | 103 | 75 |
| Admit | 122 | 0 | 412 | 0 |
| Certify | 162 | 150 | 271 | 150 |
| Fetch | 7 | 5 | 77 | 10 |
| Record | 274 | 150 | 619 | 150 |
| Release | 66 | 50 | 218 | 85 |
| **Receipt** | **711** | **331** | **1,194** | **470** |

| Share of the wait | Network | Sending | Computing | Wait for a CPU | Disk | Batch | Client | Keys | Handover | Retry |
|---|---|---|---|---|---|---|---|---|---|---|
| Quiet, fastest 90% | 47% | 6% | 1% | 5% | 3% | **34%** | 3% | 1% | 0% | 0% |
| Quiet, slowest 1% | 23% | 9% | 1% | 11% | 3% | 20% | 6% | 16% | 8% | 3% |
| Waves of churn, slowest 1% | 8% | 2% | 1% | 8% | 1% | 11% | 2% | **32%** | **34%** | 0% |
| Loss of a machine, slowest 1% | 3% | 1% | 0% | 5% | 1% | 15% | 27% | **32%** | 3% | 11% |
| Partition, slowest 1% | 1% | 1% | 0% | 4% | 0% | 5% | 28% | **31%** | 0% | 29% |

| Stretch | p50 (ms) | p99 (ms) | Half of the machines had all receipts, after its end (s) | 90% | The last | Why the last tenth were last |
|---|---|---|---|---|---|---|
| Quiet | 719 | 1,158 | 1.1 | 1.4 | 1.5 | Two slow machines; one waited for others |
| Waves | 786 | 2,646 | 0.8 | 1.1 | 1.2 | The fault |
| Loss | 843 | 4,099 | 5.7 | 25.8 | 26.8 | The fault: the partition began as it ended |
| Partition, from the heal | 868 | 18,974 | 9.3 | 12.3 | 12.5 | A full machine, a slow one; one waited for others |

In the quiet stretch the cores were 48% idle. The nodes computed for 13%, sent for 1% and did other work for 8%. The runner took 3%, and 27% went to others, about half of that to the hypervisor.

## What stands in the way

The typical wait is 2.1 times its limit, and the slowest 1% 2.5 times. Machines mostly wait, so it is coordination.

1. **Batches are a third of the typical wait,** while half of the cores are idle. We first blamed the hypervisor, and then took the cause for unknown. It is [the rule](utilization.md): once the median voter is 35% busy, a message waits for a batch for as long as its receipt would still come within 680 ms. So it raises the typical wait, and the p99 by less.
2. **Keys are a third of the slowest waits** under every fault, and handovers another third under churn.
3. **Messages behind another still poll** ([guesses](guesses.md#what-is-left-of-the-wait)).

## The machines, or the build?

Earlier builds had a p50 of about 500 ms on 25 machines, and this run had 719 ms. Is that the hypervisor, or has the build become slower there? Only 252d2197 and today's build, by turns on the same 25 machines, can tell.

They ran the stand-in's first 100 s, with its steady churn and no faults, at seeds 41871 to 41873. The figures are of the last 40 s, and the frames of the whole run. All six runs passed.

| Build | p50 (ms) | p99 (ms) | CPU for a message (ms) | Frames | Cores taken by the hypervisor |
|---|---|---|---|---|---|
| 252d2197 | 949, 851, 931 | 1,500, 1,113, 1,471 | 44.4, 40.7, 44.1 | 92, 93, 93 | 1.4, 0.4, 2.1 |
| 5a05274a | 613, 601, 613 | 978, 810, 903 | 31.3, 28.6, 30.2 | 41, 41, 41 | 0.6, 0.6, 1.0 |

So the build is faster than the release, by a third. It is still slower than the 492 to 517 ms of [builds before the release](stand-in-25.md), which ran on other machines. Its longest wait was worse in the first pair, at 5.6 s against 4.3.

## On 100 machines

**This is 100 machines of two cores, with 5,000 nodes and 1,250 messages a second: a 40th of the target.** It is [one run](the-climb.md) of the stand-in with the nodes of 5338a501, which passed. The limit is counted as above, for 2,500 followed messages of the quiet stretch.

| Phase | Typical (ms) | Its limit | Slowest 1% (ms) | Its limit |
|---|---|---|---|---|
| Sign | 15 | 5 | 104 | 5 |
| Forward | 47 | 40 | 100 | 75 |
| Admit | 127 | 0 | 348 | 0 |
| Certify | 163 | 150 | 253 | 150 |
| Fetch | 7 | 5 | 45 | 5 |
| Record | 274 | 150 | 538 | 150 |
| Release | 61 | 50 | 163 | 85 |
| **Receipt** | **711** | **331** | **1,028** | **470** |

| Share of the wait | Network | Sending | Computing | Wait for a CPU | Disk | Batch | Client | Keys | Handover | Retry |
|---|---|---|---|---|---|---|---|---|---|---|
| Quiet, fastest 90% | 51% | 5% | 1% | 4% | 2% | **32%** | 2% | 3% | 0% | 0% |
| Quiet, slowest 1% | 32% | 6% | 1% | 7% | 2% | **29%** | 7% | 6% | 11% | 0% |
| Partition, slowest 1% | 2% | 7% | 0% | 3% | 0% | 6% | **38%** | 10% | 0% | **33%** |

| Stretch | p50 (ms) | p99 (ms) | Half of the machines had all receipts, after its end (s) | 90% | The last | Why the last tenth were last |
|---|---|---|---|---|---|---|
| Quiet | 704 | 1,049 | 0.8 | 0.9 | 1.3 | Seven waited for others, two were slow, one had more work |
| Partition, from the heal | 818 | 18,234 | 6.9 | 8.2 | 16.8 | Four were slow, four waited for others, two had the fault |

p99 was 1.2 s in the waves of churn, and 1.7 s in the loss. When quiet the cores were 49% idle. The nodes took 22%, the hypervisor 12%, and the tunnels and the rest of the system 15%.

**Batches now set the quiet p99, by rule.** The median machine was 51% busy, and from 45% on a receipt may take longer than 680 ms. The hypervisor's share counts as busy. So the aim of 800 ms needs fewer packets for a round, or a rule that leaves that share out. Neither has been tried.

## On 500 machines

**This is 500 machines of two cores, with 25,000 nodes and 6,250 messages a second: an eighth of the target, and the most that could be had.** It is [the run](the-climb.md#500-machines-with-the-network-timed) at 70ce26fb that passed. Another collapsed. The limit is counted as above, for 2,230 followed messages of the quiet stretch.

| Phase | Typical (ms) | Its limit | Slowest 1% (ms) | Its limit |
|---|---|---|---|---|
| Sign | 12 | 5 | 96 | 5 |
| Forward | 49 | 40 | 112 | 75 |
| Admit | 199 | 0 | 473 | 0 |
| Certify | 160 | 151 | 255 | 151 |
| Fetch | 8 | 5 | 250 | 81 |
| Record | 341 | 151 | 704 | 151 |
| Release | 65 | 50 | 189 | 85 |
| **Receipt** | **851** | **331** | **1,292** | **473** |

| Share of the wait | Network | Sending | Computing | Wait for a CPU | Disk | Batch | Client | Keys | Handover | Retry |
|---|---|---|---|---|---|---|---|---|---|---|
| Quiet, fastest 90% | 42% | 4% | 1% | 3% | 1% | **43%** | 2% | 5% | 0% | 0% |
| Quiet, slowest 1% | 23% | 8% | 2% | 17% | 1% | **24%** | 4% | 9% | 13% | 0% |
| Loss, slowest 1% | 7% | 7% | 1% | 4% | 0% | 15% | **28%** | 9% | 4% | **23%** |
| Partition, slowest 1% | 1% | 1% | 0% | 3% | 0% | 6% | **46%** | 18% | 0% | 18% |

| Stretch | p50 (ms) | p99 (ms) | Half of the machines had all receipts, after its end (s) | 90% | The last | Why the last tenth were last |
|---|---|---|---|---|---|---|
| Quiet | 843 | 1,267 | 0.8 | 1.0 | 1.4 | 36 waited for others, 13 were slow, one had more work |
| Waves | 859 | 1,414 | 0.9 | 1.1 | 4.1 | The fault |
| Loss, from the kill | 877 | 1,674 | 3.1 | 5.3 | 11.5 | 40 waited for others, five had the fault, four were slow, one had more work |
| Partition, from the heal | 940 | 18,600 | 7.0 | 9.5 | 22.1 | 26 had the fault, 22 waited for others, one was full and one slow |

When quiet the cores were 54% idle. The nodes computed for 12%, sent for 1% and did other work for 8%. The runner took 2%, and the tunnels and the hypervisor 22%.

**Messages mostly wait, for the network and for batches.** The batches buy the room that a healing needs: [with shorter ones](the-climb.md#260-machines) p99 was worse, and the run failed. So a receipt within 800 ms on these machines needs a round that takes fewer packets.
