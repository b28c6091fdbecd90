# Performance up to 626e01b6

The first part of this page was measured without the [check of ranks](rank-checks.md), which adds a quorum read to each batch, and nearly doubles the frames of a lone message. [The rest](#the-first-version) is about the first version, and has the comparisons with other systems, which have not been repeated.

## A healthy network

The workload is `steady.json` cut to 100 s, with its churn and the seed 10841: 400 real processes, three distant sites, 100 messages a second and default settings.
Commit f5071968 ran three times on one machine of 32 AMD EPYC cores, with the nodes' disks in memory. Every answer was checked, and all 9,943 messages were delivered each time.
The hypervisor kept cores waiting in the first two runs.

| Cores kept waiting (s) | p50 (ms) | p99 (ms) | Slowest (ms) | CPU for a message (ms) | Frames for a message | Largest node (MiB) |
|---|---|---|---|---|---|---|
| 953 | 487 | 1,147 | 1,858 | 42.8 | 51 | 60 |
| 440 | 464 | 560 | 1,472 | 34.1 | 51 | 60 |
| 13 | 459 | 549 | 1,920 | 26.5 | 51 | 61 |

Clients connect before time 0, so the one question that each then puts to its section is not counted. In the simulator it adds 7 frames to each message of the whole `steady.json`.

```
jq '.duration_s=100 | .seed=10841' workloads/steady.json > cut.json
go build -o bin/ ./cmd/lanternet-lab && TMPDIR=/dev/shm bin/lanternet-lab bench cut.json
```

**The stand-in does not yet pass reliably** on [25 machines](../docs/lab.md#many-hosts) of two cores. It passed once, with a quiet p99 of 644 ms. In the latest run, of 1808e8bb on slower machines, 1,043 of 97,363 receipts were late and one never came.
Machines of one core collapse. [The journal](stand-in-25.md) has every run.

## The interfaces

`make interfaces` times sending and reading through the Go client, the commands, the gateway and TypeScript, in one section of 25.
Each figure is one run on 32 cores of an AMD EPYC, with disks in memory, at 8795fde1 with 8f01b033 applied. Those in bold miss the aim of twice the Go client's time.

| Sending; reading | Go | Commands | Gateway | TypeScript |
|---|---|---|---|---|
| One message, ms | 9; 7 | 6; 5 | 19; **16** | 15; 13 |
| 100,000 of 100 bytes, s | 22; 12 | 17; **28** | **59**; 15 | 41; 24 |
| A file of 20 MB, s | 5.1; 0.26 | 5.0; 0.27 | 5.6; 0.39 | 9.8; **1.9** |

Reading one message counts from its sending, and that row varied severalfold between runs. The gateway gets one batch of 1,000 at a time. `recv` syncs for each letter, so a real disk slows it most.

`go test ./internal/lab/siege -run '^$' -bench . -benchtime 1x` puts a section at three sites, up to 220 ms apart. On three cores of a Xeon, a POST took twice the Go client's wait, also with seven members frozen.
A file of 20 MB took 18 s, and raised other mail's p99 by a tenth.

## A hot section, and long paths

These are single runs of the simulator, with a core for each node. The files are in `speed/sections`.

| `lanternet-lab sim` | What it does | p99 (ms) | Commit |
|---|---|---|---|
| `crowd.json --prices prices.json --until 36s` | 996 sections send one 12,000 messages a second, for 10 s | 1,170 | A draft of 3fda8471 |
| `regions.json --until 70s` | Paths of up to 9 sections between strangers, on twelve regions | 912 | A draft of 72519589 |
| `lopsided.json --lopsided 12 --until 70s`, with the seeds 22 to 24 | One path of 13 sections there, whose ends stay connected | 755 to 868 | 72519589 |

The first fills every member's core. It charges 45 µs for a signature, to match `BenchmarkInboxVoter` in `internal/protocol/core`. At the usual prices the cores are full at about 8,000 a second.

## Catching up

These are real processes at f6b602c, with default settings, on a virtual machine of 32 cores that ran nothing else. Each row is one run. **All four workloads missed their aims at first, on a busy host.** Only `stale-storm.json` with 400 nodes was run again, once, on a quiet one, and there it met its aim.

**The first host was short of CPU.** In three of the first four runs its cores waited for the host for longer than they ran, and in the two smaller ones the load generator was over 5 s late.
So their times cannot tell the host's share from Lanternet's.

| Workload | Nodes, messages a second | Aim for p99 | Outcome | CPU used, and waited for (s) |
|---|---|---|---|---|
| `stale-storm.json` | 400, 100 | 1 s over the whole run | **9.5 s**, with a p50 of 1,018 ms. All 9,085 arrived, the check passed, and the fork was reported. | 1,338, 3,247 |
| `stale-sections.json` | 400, 100 | 2.5 s in the first 10 s, and 1 s after 30 s | **20.5 s**, and then **0.7 to 1.2 s**. The whole run had 18.8 s, with a p50 of 625 ms. All 8,998 arrived, and the check passed. | 1,502, 2,716 |
| `stale-storm.json` | 1,200, 300 | 1 s | **Collapsed:** 4,207 of 26,065 had arrived when it was stopped. | 3,548, 4,041 |
| `stale-sections.json`, with half the sections stale | 1,200, 300 | 5 s at first | **Collapsed:** 867 of 22,740 had arrived when it was stopped. | 7,272, 2,075 |
| `stale-storm.json`, on the quiet host | 400, 100 | 1 s over the whole run | 711 ms, with a p50 of 478 ms. All 9,085 arrived, the check passed, and the fork was reported. | 909, 87 |

The two large runs were interrupted 290 s after their launch, and killed 30 s later. Neither had printed its report, so **their answers were not checked**.
The second had 22 cores on average, and [fails in the simulator too](table-of-keys.md), so the host is not its only trouble. The simulator passes the other three workloads.

| p99 (ms) of the 10 s from | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | CPU for a message (ms) | Largest node (MiB) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `stale-storm.json` | 2,063 | 7,905 | 11,769 | 5,636 | 2,646 | 2,371 | 1,795 | 1,777 | 1,428 | 88 | 58 |
| `stale-sections.json` | 20,546 | 14,943 | 6,877 | 1,113 | 794 | 1,091 | 1,205 | 691 | 877 | 101 | 66 |
| `stale-storm.json`, on the quiet host | 843 | 657 | 1,442 | 1,428 | 577 | 528 | 657 | 940 | 544 | 35 | 55 |

In `stale-sections.json` nodes took in 1,012,510 links, of which 2,979 were repeats, and clients 932.

[A first contact](first-contact.md#the-result) was measured on the busy host, with 100 processes, whose cores waited for the host nearly as long as they ran. The aims are 1.5 s, 30 KB of proof, and 1 s of a newcomer's CPU.
The bytes are all that a client is sent, of which proofs are a part. **The slowest receipt of each run missed the aim.**

| Links | Clients | First receipt: median, worst | Over 1.5 s | Bytes: median, most | A newcomer's CPU until it is a member |
|---|---|---|---|---|---|
| 1 | 58 | 0.76 s, 2.09 s | 1, and another took 1.50 s | 13.6 KB, 30.7 KB | 0.25 to 0.30 s, for three |
| 25,000 | 56 | 0.77 s, 1.64 s | 1 | 12.2 KB, 29.6 KB | 0.32 to 0.73 s, for six |
| 1, at ef927ff with the fixes, on two cores of a busy machine | 31 | 1.31 s, 4.99 s | 11, and another took 1.50 s | 15.9 KB, 37.6 KB | 0.17 to 0.24 s, for six |

```
go build -o bin/ ./cmd/lanternet-lab
jq '.nodes=1200|.rate=300' workloads/stale-storm.json > storm1200.json
jq '.nodes=1200|.rate=300|.history.stale_sections=0.5' workloads/stale-sections.json > sections1200.json
bin/lanternet-lab bench workloads/stale-storm.json    # and each of the other three
go test ./internal/lab/bench -run '^$' -bench FirstContact -benchtime 1x -timeout 0 -links 25000    # and 1
```

## Stamps

One real anchor was offered 50,000 requests a second for 20 s, by 2,700 peers on loopback that connect at 500 a second. When 1,000 or more connect at once, up to 3% of the requests are lost. That is the target's whole load with no batching by clients, members or leaders.
The stamps of commit 25bb5dfd ran three times on a quiet machine of 32 AMD EPYC cores.

| Answered | The nodes' CPU (cores) | p99 (s) | Without sockets, on one core (stamps a second) |
|---|---|---|---|
| All 1,000,000, each time | 0.99, 1.01, 1.02 | 2.1, 2.3, 3.3 | 236,000, 244,000, 230,000 |

```
go test -run '^$' -bench 'Stamps$' ./internal/livetest
go test -run '^$' -bench Anchors -cpu 1 ./internal/protocol/stamp
```

## Under overload

These are single runs of 110 to 400 real processes, with [each core as a machine](../docs/lab.md#machines) and 350 µs for a packet. [The journal](collapse-attempts.md) has each one's workload and commit.

| A network that is 80 to 87% busy meets | Outcome |
|---|---|
| 8 s with a third of its machines starved, or with slow disks (`make tipping RATE=80`) | It is well within 22 s, and no mail is late. |
| Five times its load, or 10 s with nearly all nodes paused | It drains within 20 s. |
| The death of a tenth of its nodes | Their eviction takes goodput to a third for 20 s ([CR1](bugs/CR1.md)). |
| A partition of 25 s | **It hardly drains** while the load goes on ([CA1](bugs/CA1.md)). |

Offered ten times its capacity or more, a network delivers over that capacity if its senders last. If each sends only once, it delivers two thirds ([CA2](bugs/CA2.md)).

## The first version

These figures come from a virtual machine with 32 AMD EPYC cores that ran nothing else. steady.json and the floor were measured in
one sitting, at commit `7d5a6ba`, and the rest in a second, at `4600c6a`. A third, at `ee8792a`, repeated the whole of steady.json and the floor.
The host was shared and at times took CPU away, so trust
a factor, not a tenth. Nodes are real processes with real syncs and default settings, and [every answer is checked](../docs/lab.md). Delay is emulated:
three sites, 80 to 220 ms apart. Three figures in a cell are three runs. No run is left out, and all passed their checks.

### The targets

| | Target | Measured | |
|---|---|---|---|
| 1 | steady.json: p99 at most 750 ms | 560 and 544 ms, in two whole runs with churn. Their worst 10 s had 1,028 and 826. | met |
| 2 | CPU for a message at most 4 bare rounds (58 ms; 54 in the third sitting) | 47 and 49 ms (3.2 and 3.6 rounds) in the whole runs; 41 to 45 without churn | met |
| 2 | Then as near to 2 as can be (29 ms) | 2.1 takes a [linger](#time-for-cpu), which breaks target 1 | **not reached** |
| 2 | An idle node uses at most 1 ms a second | 0.48, 0.44, 0.44 over 70 s. The worst 10 s had 1.07, 0.96, 0.93. | met on average |
| 2 | No node passes 50 MiB | 44 after 30 s, but 52 and 51 in the whole runs, 57 under one fast stream, and 114 with a busy section | **missed** |
| 3 | Killing 5% at peak raises p99 by at most half | 625, 555, 566 before; 638, 583, 619 after | met |
| 3 | So does killing a quarter of the busiest section | 566, 549, 544 before; 613, 560, 560 after | met |
| 3 | With a third silent, p99 settles within three times | 512, 502, 684 before; 2.2 to 3.0 s for 10 s; then 1.2 to 1.5 s, at worst 2.9 times | met, barely |
| 4 | One section records 5,000 a second from many senders | Carries 5,200 for 20 s, at a p99 of 2.2, 1.8, 2.1 s | met |
| 4 | Ten times CometBFT, which is 12,000 here | 4.3 times | **missed** |
| 4 | Other sections' p99 within twice the usual (about 550 ms) | 1,205, 1,158, 1,471 in the last 10 s at 5,200 a second; 842 in one run at 4,000 | **missed** |
| 4 | One stream carries 2,000 a second | Keeps up with 2,100, at a p99 of 348, 354, 337 ms | met |
| 5 | 400 links for 80 KB | 93.0 to 93.5 KB from 13 hops away, of which 12.8 are the roots that links name. The [second trail](bugs/K48.md) adds 2 KB in that tree, and about 12 where it is as long as the first. | **missed** |
| 5 | 400 links for 500 signature checks | 406 to 477 | met |
| 5 | At most 300 bytes of certificate in the common case | One joint signature of 64 bytes, in 97 to 99% of steady.json's rounds | met |

- **The busy section has little to spare.** Its p99 rose from 1.5 to 1.8 s in the first 10 s to 2.0 to 2.4 in the second, and the load generator was
  up to 222 ms late. The other sections share its cores and its disk. [The journal](throughput.md) has earlier runs, at 6,500 a second and for 50 s.
- **Rounds and links that cannot be signed jointly cost more.** A list of signatures takes 5 to 9 checks, and 400 such links take 518 KB and 2,100 to 2,500 checks.
  [How catching up got there](joint-certificates.md).
- **The kills have not always been so cheap.** With older code, at half the rate and with four networks sharing the disk, killing a quarter
  of the section gave 1,147, 1,442 and 512 ms. We suspect the disk, but did not show it.

### Against the baseline

steady.json has 400 nodes and 100 messages a second. The short runs alternated with the [baseline](baseline.md)'s. Its whole run is from an earlier sitting.

| | Baseline, 30 s without churn | Now | Baseline, whole | Now |
|---|---|---|---|---|
| p50 (ms) | 348, 341, 337 | 334, 334, 334 | 348 | 334, 334 |
| p99 (ms) | 523, 507, 507 | 544, 544, 538 | 704 | 560, 544 |
| CPU for each message (ms) | 135, 120, 117 | 45, 44, 41 | 146 | 47, 49 |
| KB for each message | 249, 248, 248 | 167, 167, 167 | 316 | 193, 187 |
| Syncs for each message | 59, 59, 59 | 37, 37, 37 | 58 | 38, 38 |
| Peak memory of a node (MiB) | 49, 49, 48 | 43, 44, 44 | 71 | 52, 51 |

CPU is little over a third of what it was. Without churn, p99 is about 30 ms worse. Two quorum round trips come to 490 ms.

![p99 when healthy and under faults](performance-latency.svg)

### Time for CPU

A node's `--linger`, which has since been removed, made a message wait for others to share its round. These are the short runs of steady.json, with one run for each linger.

| Linger | p50 (ms) | p99 (ms) | CPU each (ms) | In bare rounds | Syncs each |
|---|---|---|---|---|---|
| None, the default | 334 | 538 to 544 | 41 to 45 | 3.0 | 37 |
| 75 ms | 459 | 650 | 42 | 2.9 | 30 |
| 150 ms | 560 | 794 | 30 | 2.1 | 23 |

The saving at 75 ms is within the spread of the default's runs.

The [work on scale](scale-runs.md#before-there-were-hubs) came after all the figures on this page. These are the builds before and after it, timed alternately on a slower machine of the same kind, with churn, for 30 s without a linger and 40 s with one.
All twelve runs passed. They are mostly cold start, during which clients have yet to find [the hub](hubs.md), and on one machine no [datagrams](datagrams.md) are used.

| Linger | Commit | p99 (ms) | CPU each (ms) | KB each | MiB |
|---|---|---|---|---|---|
| None | 336289d | 607, 607, 697 | 66, 65, 67 | 195 to 198 | 48 to 53 |
| None | 153240d | 589, 589, 577 | 58, 59, 57 | 176 to 180 | 48 to 49 |
| 150 ms | 336289d | 818, 810, 810 | 52, 52, 52 | 192 to 197 | 52 to 53 |
| 150 ms | 153240d | 826, 802, 810 | 43, 41, 43 | 163 to 170 | 48 |

### Against the floor, NATS and CometBFT

These ran between the runs above, on the same cores, with no delay, at 12 a second and then saturated. They are not like for like.
Each does one group's work where Lanternet does two, and NATS has no signatures or TLS and trusts its nodes.

| | CPU each (ms) | p99 (ms) | Saturated, a second |
|---|---|---|---|
| The floor: 25 processes, TLS and a synced append | 15.1, 14.6, 14.0 | 4, 4, 3 | 4,249, 5,155, 5,258 rounds |
| NATS JetStream 2.15, 5 replicas, always syncing | 8.9, 8.8, 9.7 | 5, 4, 6 | 28,059, 26,836, 24,671 |
| CometBFT 0.40, 25 validators, tuned for latency | 1,248, 1,233, 1,253 | 224, 199, 193 | 1,162, 1,232, 1,218 |

In the third sitting the floor was 13.4 ms. CometBFT's tuning polls every 10 ms, which spends CPU to save time.

![CPU for each message](performance-cpu.svg)

### To reproduce it

It takes Linux, Go, Python 3.9 and 32 cores.

```
make speed                                    # everything, once; a line of JSON each
make speed ONLY=speed-hot                     # or floor, nats, cometbft, steady, speed-*
speed/measure.py speed-hot rate=4000          # with a field changed
go test -run '^$' -bench 'CatchUp|Certificate' ./chain

git worktree add --detach ../baseline 98ee0652b622 && (cd ../baseline && CGO_ENABLED=0 go build -o bin/ ./cmd/lanternet-lab)
for i in 1 2 3; do
    speed/measure.py steady duration_s=30 'churn=[]' --label baseline --lab ../baseline/bin/lanternet-lab
    speed/measure.py steady duration_s=30 'churn=[]' --label new
done
speed/plot.py                                 # draws the plots from speed/figures.jsonl
```

The `speed-*` workloads have 200 nodes in 8 sections. Ours of the kills, the silent third and the idle network ran side by side, under
`taskset`, on 10, 10, 8 and 4 cores. All messages were relayed section by section: there are no shortcuts.
