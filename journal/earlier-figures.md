# Figures of earlier builds

These stood in [the page on performance](../docs/performance.md) until later measurements replaced them.

## aae01a19 and f5071968, by turns

`steady.json` was cut to 100 s, with the seed 10841. The host was not quiet, and grew quieter from run to run, which favours the second of each pair.

| Build | Cores kept waiting (s) | p50 (ms) | p99 (ms) | CPU for a message (ms) | Frames |
|---|---|---|---|---|---|
| aae01a19 | 2,407, 540, 371 | 651, 528, 517 | 1,515, 794, 794 | 67.3, 43.1, 42.5 | 97 |
| f5071968 | 953, 440, 13 | 487, 464, 459 | 1,147, 560, 549 | 42.8, 34.1, 26.5 | 51 |

## With a poll before each message of an idle stream

The workload is `steady.json` cut to 100 s, with its churn and the seed 10827: 400 real processes, three distant sites, 100 messages a second and default settings.
Commit e8106869 ran three times on one quiet machine of 32 AMD EPYC cores, with the nodes' disks in memory. Every answer was checked, and all 9,842 messages were delivered each time.

| p50 (ms) | p99 (ms) | Slowest (ms) | CPU for a message (ms) | Frames for a message | Largest node (MiB) |
|---|---|---|---|---|---|
| 589, 589, 589 | 733, 763, 763 | 2,308, 3,085, 2,303 | 40.2, 40.7, 42.9 | 113 | 56 |

```
jq '.duration_s=100 | .seed=10827' workloads/steady.json > cut.json
go build -o bin/ ./cmd/lanternet-lab && TMPDIR=/dev/shm bin/lanternet-lab bench cut.json
```

**The stand-in fails** at 25 machines' worth, with [each core as a machine](../docs/lab.md#machines). In three runs of commit 601cc4a8 on the same kind of host, 87,364 to 89,292 of 97,277 messages got a receipt.
Every one of those was read, once and in order. [The journal](../journal/honest-lab.md#the-stand-in-on-25-machines) has the runs.

## Under churn

All the rest was measured on earlier builds. The last comparison then was of 7c7488d with the first version, bfa52d6. They ran alternately on one quiet machine of 32 cores, three times each, with 400 real processes and default settings.
The workload was `steady.json` cut to 130 s, which makes its churn denser and keeps a crash. Every answer was checked, and all six runs passed, with all 12,954 messages delivered.

| Build | p50 (ms) | p99 (ms) | p99 of the worst 10 s | Slowest (ms) | CPU for a message (ms) | Syncs | Largest node (MiB) |
|---|---|---|---|---|---|---|---|
| bfa52d6 | 337, 334, 334 | 560, 555, 549 | 940, 940, 826 | 1,365 at most | 50.1, 46.3, 44.8 | 38 | 54 |
| 7c7488d | 450, 450, 450 | 502, 512, 549 | 1,242, 959, 1,170 | 1,577 at most | 29.2, 30.7, 29.7 | 17 | 59 to 60 |

By the medians, p99 is 8% lower, though the ranges touch, and CPU is 0.64 times what it was. **The median is a third higher, the worst 10 s are a quarter worse, and the largest node takes 5 MiB more.**
In every run the worst 10 s were those from 100 s, which have the crash. `world.json` was not run on this build.

```
jq '.duration_s=130' workloads/steady.json > cut.json
go build -o bin/ ./cmd/lanternet-lab && bin/lanternet-lab bench cut.json    # in a checkout of each commit, by turns
```

### Earlier builds

These are whole runs of 300 s, with 400 real processes and default settings, on virtual machines of 8 cores. Every answer was checked, and all of the new path's runs passed.
Each figure is one run, and old and new ran on different machines of the same kind.

| Workload | Build | p50 (ms) | p99 (ms) | p99 of the worst 10 s | CPU for a message (ms) | Syncs for a message | Largest node (MiB) |
|---|---|---|---|---|---|---|---|
| `steady.json` | bfa52d6 | | 5,257 | | 37.1 | | |
| | 8588be5 | 464 | 770 | 2,836 | 30.2 | 17 | 55 |
| | 3fa6a5d | 468 | 755 | 2,593 | 30.1 | | 54 |
| `world.json` | bfa52d6 | | 1,205 | | 36.6 | | |
| | 8588be5 | 572 | 755 | 1,371 | 25.6 | 17 | 54 |
| | 3fa6a5d | 560 | 755 | 1,500 | 26.8 | | 53 |

What was kept is 3fa6a5d with the larger cache of parcels that 8588be5 had. Most spans of 10 s in `steady.json` have a p99 of 490 to 610 ms. From 240 to 260 s both runs rose to seconds, and we have not shown why.
The first version was far worse on 8 cores, but on 32 it had 544 and 560 ms for the whole run.
**The median is slower than it was** (464 ms against 334), since a batch waits for as long as its messages have slack. **The aim of 0.6 times the first version's CPU is missed:** it is 0.65 to 0.8.

These ran alternately on one machine of 32 cores, three times each, with the workloads cut to 80 s, which makes their churn denser. All passed. The new build is 444d46f, which has the same path but an earlier gauge of lag.

| Workload | Build | p50 (ms) | p99 (ms) | p99 of the worst 10 s | CPU for a message (ms) | Syncs | Largest node (MiB) |
|---|---|---|---|---|---|---|---|
| `steady.json` | bfa52d6 | 354, 334, 334 | 555, 566, 555 | 601, 763, 583 | 44, 42, 43 | 38 | 46 to 47 |
| | 444d46f | 450, 450, 450 | 589, 502, 502 | 1,943, 1,018, 959 | 30, 30, 31 | 17 | 49 to 51 |
| `world.json` | bfa52d6 | 403, 403, 403 | 1,217, 1,147, 1,158 | 1,486, 1,345, 1,332 | 43, 46, 45 | 40 | 46 to 47 |
| | 444d46f | 572, 583, 560 | 778, 859, 786 | 1,038, 1,358, 1,849 | 29, 31, 29 | 18 | 50 to 52 |

So p99 is a third lower on twelve regions. On three sites there is no clear gain, and **the worst 10 s are worse**.

## Under overload

200 nodes share two cores, and the load generator has two others. Traffic is that of `collapse.json`, but flat: 1,000 senders and recipients with no skew, no burst, and a fixed rate for 100 s.
Each row is one machine at 5f892db, before that was rebased, and each figure is one run, in messages delivered in a second over the last 50 s. These machines carry about 130 a second:
three kept up with that, at a p99 of 1.3 to 4.6 s once they had settled, and two just failed to. Capacity was not searched for more finely.

| Offered | Goodput | The same machine, offered 130 |
|---|---|---|
| 260 | 158 | 127 |
| 520 | 188 | 128 |
| 520 | 131 | 112 |
| 1,300 | 242 | 129 |
| 1,300 | **60** | 110 |

A backlog has several messages on each stream, which share their costs, so goodput can pass what a machine carries promptly.
**The aim of 0.8 of capacity holds in four runs of five, and is missed on the slowest machine at ten times its capacity,** where it is about 0.55. Two earlier builds with credit did as badly on slow machines, at 1,500 and 3,000 offered.
Before [credit](../journal/flow-control.md#credit), at 273faac, such machines delivered 37 to 60 of 300 or 600 offered. Faster ones, with a capacity of 300 to 400, had delivered 58 to 148 at 3fa6a5d.
On [2,000 simulated sections](scale-runs.md#2000-sections) the network still collapses.

The figures from here to the end of this section are from before credit. With it, on a machine that carries about 140 a second, `collapse.json` delivered all its 7,822 messages, but 1,750 late and the slowest in 54 s. `collapse-pause.json` passed.

It does recover. After a flat burst of 360 a second for 60 s, a backlog of 7,800 drained in 60 s, and all 23,133 messages arrived. That run failed all the same: about 6,100 were late, the slowest took 106 s, and a node reached 100 MiB.

| Workload, on two cores | bfa52d6 | 3fa6a5d |
|---|---|---|
| `collapse.json`: 360 a second for 20 s | 257 of 8,097 delivered after 160 s | All, with a p99 of 6.5 s and the slowest in 13.0 s. No node passed 54 MiB. |
| `collapse-pause.json` | Stays down | All 2,142. The slowest took 31.9 s, the pause included. |

```
go build -o bin/ ./cmd/lanternet-lab
bin/lanternet-lab bench workloads/world.json
taskset -c 0-3 bin/lanternet-lab bench workloads/collapse.json --node-cpus 0-1
taskset -c 0-3 bin/lanternet-lab bench workloads/collapse-flat.json --node-cpus 0-1   # 600 a second; change its rate for the other rows
```

The flat overload ends as a failed run, since its backlog cannot drain in time. Read its goodput from the lines that it prints every 10 s.
