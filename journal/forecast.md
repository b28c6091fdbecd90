# A model of the target

**Decision.** What grows with the network is calculated, and only the rest is fitted to real runs. The model is `internal/lab/forecast`, and [scale.md](../docs/scale.md) has its figures.

## The problem

200,000 nodes take 4,000 machines. The simulator spends about 13 ms on a message, so the full load is over ten minutes of CPU for each simulated second.
[The earlier model](scale-runs.md#a-model-of-200000-nodes) was of the first message path, and was fitted to simulated runs.

## The options

| | |
|---|---|
| A line in the logarithm of the size, through the real runs | CPU for a message was 33.8 ms on 25 machines and 27.9 on 100, since the 25 were slower. The line gives 12 ms at the target, and a negative p99. |
| **Calculated counts, with prices from within one run** | Built. The difference between two runs' machines then moves only the constant. |

Runs weigh by their messages, so the 100 machines count four times as much as the 25. Those are runs 13 and 12 of [the stand-in](stand-in-one-core.md).

## Trials before the large run

| Error of the prediction | Hops | Handshakes | Links | Frames | Bytes | CPU | p50 | p99 | Memory |
|---|---|---|---|---|---|---|---|---|---|
| 100 machines, from the 25 alone | 0% | +26% | +79% | -6% | +2% | +25% | +25% | +58% | 0% |
| Another 100 at 83e436b7, from both | +1% | +2% | -51% | -6% | -1% | +6% | +6% | +9% | -1% |

The first row was not blind: the formulas were written with both reports at hand. The second run's summaries were fetched before they listed its links, so it is not in the fit.

Links are the weakest figure. The two fitted runs saw only 19 changes of key in their first 150 s, which makes 2.6 an hour for a section, give or take a quarter.
The lab also sets `batch` to 0. With the default of ten minutes keys change less often.

## The prediction for 1,000 machines

This was committed beforehand, at 9d3c23b8. It is for the quiet stretch, from 60 to 150 s.

| Hops | Ends of handshakes | Links | Frames | kB | CPU ms | p50 ms | p99 ms | Largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| 6.77 | 0.97 | 1.50 | 35.2 | 171.5 | 31.7 | 640 | 857 | 59.5 |

## The run on 500

Only 500 machines could be had, so the row above was never tested. The same code and the same two runs give this for 500, against the run at 26663702.

| | Hops | Ends of handshakes | Links | Frames | kB | CPU ms | p50 ms | p99 ms | MiB |
|---|---|---|---|---|---|---|---|---|---|
| Predicted | 6.13 | 0.91 | 1.14 | 34.7 | 169.8 | 31.1 | 639 | 855 | 58.3 |
| Measured | 5.86 | 0.90 | 1.60 | 36.0 | 169.7 | 33.4 | 644 | 877 | 63.0 |

The constant flatters those errors. From 100 machines to 500, CPU grew by 5.5 ms where the model had 1.9, and the largest node by 5.7 MiB where it had 1.0. Slower machines may explain the first, and a maximum over five times the nodes the second. Neither was shown.
If the unexplained 3.6 ms comes again with each fivefold growth, the target takes 47 ms and not 43.

That run failed after its quiet stretch: three receipts were 2 s late after the heal, and 62 [could not be traced](many-hosts.md#receipts-whose-chains-are-on-other-hosts). The model has nothing to say of either.
The manual's figures are fitted to all three runs. The first two alone gave the target 41 ms, a p99 of 861 ms and 67 MiB.

## 2,000 simulated sections through the faults

`workloads/sections-faults.json` has 65,000 nodes at an eighth of the stand-in's load for each. **It was stopped after 45 minutes on three cores, at 92 of its 100 s, so it has no verdict.** It took 39 GiB.

About 1,100 messages were in flight throughout the loss. At the heal 5,257 were, and about 2 s later 1,374. Those 2 s took the simulator seven times as long as others. It was also near its limit on memory.

The simulator's prices were not fitted anew, for lack of a quiet machine. For the work of the real runs on 100 machines they give 23 ms a message, where 31 to 33 were measured.

## What else changes from 100 machines to 1,000

The lab's path was read and tried beforehand, since the run could be afforded once.

| | 100 machines | 1,000 |
|---|---|---|
| Seeding a host, in seconds of CPU | 7 to 9 | 40 |
| The fullest mailbox | 2,404 messages | 11,557, in 10,898 streams |
| The most messages that one host reads | 6,589 | 15,222 |
| The runner's memory | 343 MiB | 480 MiB, with no peers |

- **The last reading** took up to 41 of its 55 s on 100 machines. One mailbox of 9,760 streams took 42 s on 30 real nodes that shared two cores, just after an overload. So the large run was given `--closing 150s` in advance. No receipt's deadline depends on that.
- **Two paths first run beyond 256 sections:** a table that comes in pages, and the lab's clients that hold only some keys. 11,000 simulated nodes in 308 sections passed, with stale nodes, both waves and the fork, at 150 messages a second.

## The faults

The model now has the loss and the healing too, and is fitted to the runs of 5338a501. The earlier three are no longer in it, since a message has become dearer.
Only the printed reports of the new runs were kept. They lack the quiet stretch's links, so that count is calculated, and its error compares two calculations.

| Option for the healing | From 25 machines, for 100: CPU for a message beyond that of the loss |
|---|---|
| The same at any size | 7.6 ms |
| In proportion to the dark sections | 29 ms |
| **One search for each pair of sections with mail across the cut, times the sections on its way** | **19.1 ms** |
| Measured | 18.9 ms |

That was not blind: the formula was written with both reports at hand. The pairs stop growing once each backlogged message has its own, at about 1,000 machines.
The new keys after a loss were 39% too few, among 18 in the run, since the model leaves out the steady churn.

This is the prediction for 200 machines, from those two runs, made before any such run. It is of the same build, so a cheaper healing should beat it.

| Quiet: CPU ms, kB, p99 ms, busy cores | Loss: CPU ms, busy cores | Healing: CPU ms, busy cores, MiB |
|---|---|---|
| 35.3, 170, 1,062, 0.98 | 42.3, 1.11 | 67.0, 1.58, 97 |

The next run had 260 machines, and another rule for batches, and [failed](the-climb.md#260-machines). Against it the same fit was 19% low for the quiet CPU, and 9% for the busy cores. It had 1.64 cores for the healing, where the machines were full at 1.82.
**The model knows nothing of searches that feed themselves,** so a figure near 1.7 cores is a warning and not a pass.

The second run on 260 passed. [The manual](../docs/scale.md#the-target) has the same fit's errors against it, and takes its own figures from that run alone.
