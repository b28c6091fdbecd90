# Large runs of the first message path

This was the manual's page on scale. [forecast.md](forecast.md) has the model that replaced the one below.

The target is 200,000 nodes, each sending 0.25 messages a second, with 2% leaving and 2% joining each hour.

**The runs on this page are of the first message path**, but for [the last of the large simulations](#with-the-second-message-path). That path was last in commit `f84077e`, and their commands are for the commits that they name. Its hubs and its `--linger` flag are gone: [peer-protocol.md](../docs/peer-protocol.md) describes what replaced them.

| | Size | p99 to a verified receipt |
|---|---|---|
| **The largest run of real processes** | **50,000 nodes on 220 machines**, at 12,500 messages a second. It kept up for 250 s, and then **collapsed**. | 931 ms when quiet |
| **The largest that passed** | **15,000 nodes on 300 machines** of two cores, through all the stand-in's faults | 868 ms when quiet |
| [The largest simulation](#large-simulations) of the real protocol | 200,000 nodes for 60 simulated seconds, at a twentieth of the target's load | 595 ms once warm |
| A model, and only that | 200,000 nodes | 590 ms at best |

The real runs above used `--linger 150ms`, which was not the default, and which added about 300 ms. **1,000 machines were not run.** One core does not carry 50 nodes through the faults, and a thousand machines of
two would have cost more than we had: they took 2 s each to start, one after another, and were paid for meanwhile. So the 50,000 nodes ran on fewer and larger ones, with 1.76 cores for each 50.

![Latency against size](scale/latency.svg)

## The stand-in

    lanternet-lab scale workloads/stand-in.json --machines 300 > w.json    # or --machines 220 --nodes 50000
    lanternet-lab host w.json --hosts ... --index I --start T --warmup 50s --closing 50s --dir DIR --summary I.gz
    lanternet-lab merge *.gz

The first version's runs also gave `host` the flag `--linger 150ms`, which is gone.
[The workload](../workloads/stand-in.json) lasts 330 s. The load ramps up for 40 s while stale receivers catch up, and then come 90 quiet seconds, waves of joins and departures, an old-key fork,
the loss of 4% of the machines in a burst, and a partition of a sixteenth for 20 s. It is milder than [its first form](../workloads/stand-in-long.json), which starts at full load,
lasts 780 s and cuts off an eighth for 30 s.

| Machines × cores | Nodes | Commit | | Quiet p99 ms | CPU ms | KB | Proof KB | Median busy | MiB, quiet and most |
|---|---|---|---|---|---|---|---|---|---|
| 25 × 1 | 1,250 | hubs alone | **failed**: collapsed at 130 s, before any fault, and was stopped | 1,100 to 1,600 | 22 to 27 | 160 to 200 | 0.9 | 71% | 45 |
| 25 × 1 | 1,250 | and patience | **failed**: collapsed in the waves, and was stopped | 1,963 | 29 | 176 | 0.8 | 77% | 50, 59 |
| **25 × 2** | 1,250 | f8d99b0 | **passed**: all 97,277. The slowest took 22.8 s. | 843 | 17.5 | 166 | 0.8 | 28% | 48, 60 |
| **100 × 2** | 5,000 | c37443d | **passed**: all 389,016; 25.9 s | 877 | 18.1 | 175 | 0.9 | 30% | 51, 57 |
| **300 × 2** | 15,000 | 454cd25 | **passed**: all 1,168,306; 33.4 s, with 3 splits, 5 merges and the fork reported | 868 | 20.0 | 178 | 1.4 | 34% | 53, 96 |
| **25 × 2**, slow ones | 1,250 | 5e55995 | **passed**: all 97,277; 25.4 s | 851 | 27.6 | 169 | 0.8 | 45% | 48, 74 |
| 25 × 2, **no linger** | 1,250 | 5e55995 | **failed**: all were delivered, but 288 late after the heal, the slowest in 51 s. It recovered by itself. | 625 | 44.7 | 183 | 0.8 | | 47, 57 |
| 25 × 2, **the first form** | 1,250 | 5e55995 | **failed**: all 247,561 were delivered, but 84 late after the heal, and the last reading ran out of time. See below. | 851 | 28.2 | 166 | 0.7 | | 51, 81 |
| 10 × 8 | 2,270 | ba76291 | passed, as a rehearsal: too few machines for any to be lost | 877 | 26.1 | 169 | 1.1 | | 49, 57 |
| **220 × 8** | 50,000 | ba76291 | **failed**: 3,326,664 of 3,890,281 had a receipt. See [below](#how-50000-nodes-fell). | 931 | 31.8 | 196 | 2.0 | 51% | 58, 526 |

CPU and bytes are for each message of the quiet stretch, over all nodes. The slowest waits include the partition's 20 s. How busy is measured from outside, and includes the tunnels between machines and the hypervisor, which
together take more than the nodes. Processors differed by up to twice between machines and between runs. The first four runs were built with some counters added, and the first two with changes that were rebased before they were published.
Links between machines carried packets of 60,000 bytes, which [favours datagrams](datagrams.md#what-it-costs).

The two failures of 5e55995 ran side by side on slow machines, which the heal filled for 30 to 50 s. The first form's figures are of its first 280 s. Its reading had 45 s, as for the short form, for two and a half times the mail.
That filled the machines again, and 91,338 letters were still unread, which the check counts as lost. The disks were then counted, by the first byte of the recipient: every count was the same on at least 21, and they summed to all 247,561.

| Nodes | Cold start: p99 ms | CPU ms | KB | Quiet p99 by sections crossed: 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,250 | 959 | 20 | 154 | 770 | 786 | 1,059 | 1,091 | 1,182 | 834 | | | | | | |
| 5,000 | 1,070 | 22 | 166 | 770 | 786 | 998 | 1,059 | 1,124 | 1,205 | 1,428 | 859 | | | | |
| 15,000 | 877 | 23 | 172 | 770 | 786 | 794 | 810 | 826 | 834 | 851 | 859 | 868 | 886 | | |
| 50,000 | 968 | 35 | 188 | 786 | 802 | 818 | 843 | 868 | 886 | 903 | 940 | 959 | 978 | 949 | 1,657 |

The first two rows' slow paths were [stale clients](hubs.md#stale-clients), which was mended before the third. Only 468 messages crossed 12 sections.

| Target | Up to 300 machines | 50,000 nodes |
|---|---|---|
| Every promise, and the backlog within 30 s of a heal | Met on two cores. **Missed** on one, without a linger, and in the first form. | **Missed** |
| p99 of at most 1 s when quiet | Met | Met, but for the longest paths |
| At most 70% of one core, or 40% of two | Met on two in three runs, at 28 to 34%. **Missed** in a fourth on slow machines, at 45%, and on one core, at 71 to 77%. | **Missed**: as much as 45% of two cores for each 50 nodes |
| No node passes 60 MiB | Met when quiet. **Missed** on 300 machines from the waves on, at 72 to 96, and in some last readings on 25. | Met when quiet. **Missed** from the waves on. |
| CPU and bytes a message grow by at most half from 25 machines | Met: 15% and 7% | Bytes grew by 18%. CPU **missed**, at 82%; but on the same kind of machine it grew by 22% from 2,270 nodes. |
| Connections grow with the logarithm | A median of 92, 108 and 106 at the end. The most was 277, 328 and 655, which is faster. | Not known: they were counted after the collapse. |

### How 50,000 nodes fell

| From | | p99 | CPU ms a message | Cores busy of 8, from inside | Delivered |
|---|---|---|---|---|---|
| 60 s | Quiet | 0.93 s | 32 | 2.9 | all |
| 150 s | The waves: 14 splits and 15 merges | 1.1 s | 41 | 3.5 | all |
| 200 s | The fork, which was reported | 1.1 s | 43 | 3.6 | all |
| 220 s | 1,820 nodes killed, at a quarter more load | 1.3 s | 39 | 4.1 | all |
| 250 s | Their eviction begins: 223 handovers in 10 s | 9 s | 52 | 4.1 | all but 8 |
| 260 s | | 24 s | 68 | 5.2 | 99% |
| 270 s | | | 84 | 6.2 | 89% |
| 280 s | The partition | | | 6.8 | 47% |
| 300 s | It heals | | | 7.0, which is full | 3% |

It did not recover in the 50 s that it was left after the load had ended. The mailboxes could then not be read in time, so **this run does not show that its delivered mail was safe**, nor that any was lost.

The likely cause is that evictions cost more the larger the network is. Each new key must reach every section that exchanges mail with its own, and each member there asks for the link. At the first evictions, CPU for a message rose
by 8 ms among 5,000 nodes, by 11 among 15,000, and by 15 and then 31 here. This run was also the first large one in which [releases no longer carried links](cheap-handovers.md), and it had the least CPU to spare.
Once the machines were full, the network's own attempts to find what was lost kept them so: relays asked after a packet 29 million times, and outboxes tried again 1.5 million times. [The journal](hubs.md#left) has what should be tried next.

### Before there were hubs

| Machines × cores | Commit | | Quiet p99 ms | CPU ms | KB | Proof KB | Median busy | MiB, quiet and most |
|---|---|---|---|---|---|---|---|---|
| 25 × 2 | 9094ee3, 48 links | **failed**: never recovered from the evictions after the loss | 843 | 31 | 183 | 0.3 | 50% | 57, 169 |
| 25 × 2, slower ones | bd6286c | **failed** in the waves, and was stopped | 1,000 to 2,200 on one host | | | | | |
| 25 × 3 | 24797bc | passed: all 97,277. The slowest took 28.8 s. | 843 | 38 | 206 | 0.8 | 41% | 45, 118 |
| 25 × 2 | ea4840e | **failed** in the waves, and was stopped | 894 | 37 | 181 | 0.8 | 62% | 46, 94 |
| 100 × 3 | 3e28b53 | **failed** at the evictions, and was stopped | 949 | 42 | 190 | 1.0 | about 50% | 48, 90 |

Eight shorter runs on 25 machines of one core all collapsed: [the journal](lag.md) has what they taught. What changed since is [hubs](hubs.md), [datagrams](datagrams.md),
[fewer heartbeats](heartbeats.md), [cheaper handovers](cheap-handovers.md) and [cheaper certificates](strangers-certificates.md).

## Earlier runs, without faults

Each machine ran 50 node processes and its share of the applications, with `lanternet-lab host` ([lab.md](../docs/lab.md#many-hosts)). The workload was 120 s at the target's rate and churn, with
the payloads, pairing and three sites of `steady.json`, 1,000 identities a machine, and no history or faults. Traffic between machines passed through tunnels that used the machines' own cores.

| Machines × cores | Nodes | Commit | | Delivered | p50, p99 ms | CPU ms | KB | Proof KB | Most connections | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 25 × 1 | 1,250 | 8b02d0f | **failed**: saturated at once, stopped by hand | 140 of 793 on one host | | | | | | |
| 25 × 2 | 1,250 | an early one | **failed** | 32,765 of 37,497 | 20,800 (p50) | 117 | | | | |
| 24 × 2 | 1,200 | effc88d | **failed**: behind from the start; three summaries missing | 23,522 of 29,946 | 25,800 (p50) | 113 | | | | |
| 25 × 4 | 1,250 | 00c45b9 | passed | all 37,497 | 380, 549 | 39.4 | 181 | 1.3 | 258 | 52 |
| 100 × 4 | 5,000 | f40b3a7 | passed | all 150,230 | 412, 595 | 44.1 | 188 | 2.8 | 356 | 64 |

CPU and bytes are for each message, over all nodes. Connections include applications'. Memory is the largest node's while messages were sent.

![CPU against size](scale/cpu.svg)

Four times the nodes gave 38% more connections. Two sizes cannot show that they grow with the logarithm, but the simulator agrees. Since then only the nodes that are in line to relay
meet their neighbours, which took the median from 71 peers to 38 among 1,000 simulated nodes.

Long paths need a lopsided tree (`host --lopsided 13`). On 41 machines of four cores, at eb526f0, 2,024 nodes in 92 sections carried 100 messages a second for a minute, and every one
crossed **14 sections**. All 6,006 were delivered: p50 497, p99 697 and at most 779 ms, for 48 ms of CPU and 217 KB each. One node had 1,413 connections, applications' included. In a tree of that shape one section has 79 neighbours, and all their members measured its first seats.

## The simulator

    go run ./cmd/lanternet-lab sim measure --nodes 8000 --warm 5s --span 10s

This runs the production state machine on every node, with sections of 20 to 30, the three sites of `steady.json`, handshakes at each first contact, and syncs of 2 ms. Traffic is open loop and uneven, with 40% sent to the
opposite address. Each receipt is verified by its sender and held against its signers' disks, and at the end a quorum must hold every message. The figures follow from the flags and the commit alone.

It leaves things out. Computing takes no time, signatures are counted but not computed, payloads are 200 bytes, and nobody reads mail. Nodes start out knowing every section's key, and applications their nearest member.

All these runs warmed up for 5 s and were measured for 10 s, and every message was delivered. They are of effc88d, but for that of 20,000 nodes, which is of the protocol at 545a79d.

| Nodes | Sections | Messages | Handovers | Warm-up p99 | p50 ms | p99 ms | Max ms | Frames | KB | Proof KB | Checks | Syncs | Peers: median, most |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 400 | 12 | 1,019 | 3 | 486 | 336 | 712 | 4,100 | 126 | 74 | 2.4 | 189 | 45 | 77, 124 |
| 1,000 | 31 | 2,567 | 0 | 507 | 357 | 507 | 549 | 107 | 61 | 0.0 | 192 | 46 | 86, 170 |
| 3,000 | 90 | 7,672 | 1 | 517 | 366 | 519 | 1,061 | 110 | 64 | 1.1 | 190 | 45 | 111, 178 |
| 8,000 | 250 | 20,131 | 1 | 537 | 386 | 538 | 1,127 | 111 | 66 | 1.0 | 204 | 45 | 120, 246 |
| 20,000 | 560 | 49,853 | 3 | 548 | 387 | 550 | 1,527 | 115 | 69 | 2.7 | 189 | 45 | 144, 282 |
| 30,000 | 951 | 74,339 | 6 | 652 | 406 | 563 | 1,647 | 111 | 67 | 1.4 | 203 | 44 | 142, 309 |

- Churn is rounded up to a whole join and a whole crash, which at 400 nodes is 30 times the real rate. Measured for 60 s, that size has a p99 of 486 ms.
- Signature checks are those of a cold start. After 20 s of warming up, 3,000 nodes make 139 a message. (That was at 545a79d. A coordinator's first rounds cannot be signed jointly.)
- **One run failed.** The first at 20,000 nodes was killed for lack of memory, at 33 GiB and before its first second, because each node held its own copy of every section's key. Simulated nodes now share them. The second took 21 GiB and 19 minutes
  of CPU. The run of 30,000 took 31 GiB and 41 minutes.
- Runs with faults, and with keys that change faster, are in the journal on [proofs](proofs.md) and [relaying](relaying.md).

The simulator is a fair guide to latency and frames, and a little hopeful: between its runs of 3,000 and 8,000 nodes, the 5,000 real ones had a p99 about 65 ms higher, and 116.5 frames and 46.4 syncs a message.

| Sections on the path | 1 | 2 | 4 | 6 | 8 | 10 | 11 |
|---|---|---|---|---|---|---|---|
| 5,000 real nodes: p50, p99 | 331, 538 | 344, 549 | 369, 572 | 392, 601 | 416, 625 | | |
| 30,000 simulated: p50, p99 | 316, 513 | 326, 520 | 346, 537 | 367, 562 | 387, 579 | 408, 557 | 418, 572 |

## The simulator against real processes

    lanternet-lab fit workloads/fit*.json --node-cpus 0-6 > prices.json
    lanternet-lab bench FILE --node-cpus 0-6
    lanternet-lab sim FILE --cores 7 --client-cores 1 --prices prices.json

Each real run was made once, at 9a3ff74, on a virtual machine of eight cores that ran nothing else, though its host had other tenants. Each simulated run has [the prices](cost-model.md)
that were fitted on the same machine just before, to other workloads.

| Workload | CPU ms a message: real, simulated | | p50 ms | p99 ms | |
|---|---|---|---|---|---|
| `steady`, for 240 s | 38.5, 34.9 | -9% | 358, 341 | 885, 601 | **-32%** |
| The same with `--linger 150ms` | 27.0, 23.5 | -13% | 560, 528 | 959, 802 | -16% |
| `world`, for 240 s | 46.1, 37.3 | -19% | 625, 420 | 2,699, 903 | **-67%** |
| `smoke` | 38.9, 38.7 | -1% | 9.2, 9.6 | 74, 55 | **-27%** |
| `speed-pipeline` | 1.37, 1.40 | +2% | 245, 260 | 424, 308 | **-27%** |
| `stale-small` | 33.0, 32.6 | -1% | 11.6, 10.5 | 1,593, 912 | **-43%** |
| `steady`, whole, at a7ffc31 | 37.6, 38.8 | +3% | 365, 354 | 657, 657 | 0% |
| `world`, whole, at a7ffc31 | 44.0, 42.2 | -4% | 502, 433 | 3,041, 1,018 | **-67%** |

These pairs have not been taken again on the second message path, and the prices have not been fitted to it. That takes a quiet machine: fit, and then run `steady`, `speed-pipeline` and `stale-small` as above.

The aim was a quarter in both. **CPU meets it everywhere, and p99 in only two pairs of eight.** Take a simulated p99 as a floor. The last two rows are of the first handover, and of a model with fewer items.

The first three were cut short because **the whole real runs collapsed**, 300 s after their nodes had started, while the simulated ones passed. Every node then sweeps its store, and reads have no price. The sweeps have since been spread out and made cheaper, and these pairs were not taken again.

On two cores, with a third for the applications (`taskset -c 0-2 lanternet-lab bench FILE --node-cpus 0-1`, and `sim FILE --cores 2 --client-cores 1`), both collapse.

| Workload | | Receipts in each 10 s | Delivered 35 s after the load |
|---|---|---|---|
| `collapse` | real | 90, 38, 27, 12, 19, 14, 12, 13, 3, 0, 8, 6, 0, 2, 5, 4 | 257 of 8,097 |
| | simulated | 90, 61, 89, 39, 30, 9, 22, 42, 37, 61, 55, 15, 27, 40, 92, 133 | 903 |
| `collapse-pause` | real | 290, 5, 0, 0, 12, 55, 35, 56, 111, 125 | 753 of 2,142 |
| | simulated | 289, 1, 0, 1, 79, 217, 322, 436, 641, 156 | all, the last 26 s after the load |

After the burst of `collapse`, 90 messages are offered in each 10 s. Both stay under that, with their cores full, for the 100 s until the load ends.
After the pause the real network stays down. The simulated one stays full for 50 s, but **creeps back**, and about 30 s after the heal delivers the 300 that are offered.

The stand-in was simulated on 25 machines (`scale workloads/stand-in.json --machines 25`), with the applications on the nodes' cores. [The real runs](#the-stand-in) of that size are of the first version.

| Cores for 50 nodes | Linger | Simulated | Quiet p99 ms | CPU ms | Cores busy | Real |
|---|---|---|---|---|---|---|
| 2 | none | passed | 631 | 35.8 | 0.47 | 288 late after the heal; 625 ms and 44.7 ms |
| 1 | none | passed | 851 | 37.0 | 0.48 | not run |
| 1 | 150 ms | **passed** | 940 | 22.7 | 0.31 | **collapsed** in the waves; 1,963 ms and 29 ms |
| 0.5 | 150 ms | **collapsed** in the waves, from 180 s, and was stopped with 24,000 waiting | | | | |

With hosts that [share their cores as Linux does](cost-model.md#sharing-a-core), at f84077e, `collapse` delivers 645 and `collapse-pause` still creeps back. The stand-in was not run to its end again.

So the simulator does not show the fall on one core unless half of that core is taken away. On the real machines about as much went to the tunnels between them and to the hypervisor.

## Large simulations

    GOGC=200 lanternet-lab sim workloads/target-size.json --cores 2 --memory 72
    GOGC=400 lanternet-lab sim workloads/stand-in.json --cores 4 --memory 90

| Nodes | Load | How far it got | Time | CPU | Most memory |
|---|---|---|---|---|---|
| 200,000, on 4,000 hosts | 2,500 messages a second, and the target's churn | **Passed**: 60 s, the reading of all mailboxes, and the check | 50 min | 6.4 hours | 81 GB |
| 50,000, on 1,000 hosts | The stand-in | **Stopped after 80 of its 330 s**, before any fault | 14.4 min | 4.2 hours | 93 GB |

**The aim of running the whole stand-in in 45 minutes and 100 GB is missed.** It was run three times on 32 quiet cores, where a run may last only 15 minutes. All three had delivered the same 695,906 of 700,963 messages
at 80 s, so the network was keeping up. The last 10 s took 160 s, and each had taken longer than the one before. At that pace the whole would take at least 80 minutes. The live heap was 56 GB, and had grown by about 17 GB over the
last half million messages, so all 3.9 million would probably not fit either. The runs kept 17 cores busy on average. They were not profiled. Before the table of keys, the whole stand-in passed when scaled to 1,000 and to 2,000 nodes.

The run of 200,000 was made once, on 32 cores that were so busy with other work that it got fewer than 8. It had 6,229 sections at the end, and made 255 links and 2 splits. All 150,230 messages were delivered, two fifths of them across 13 sections.
p99 was 1,230 ms in the first 10 s, and 595 ms in each of the last three. [A simulated p99 is a floor](#the-simulator-against-real-processes). **It says nothing of the target's load, or of faults.**

The run of 200,000 is of the protocol at bb6ab8a, before sections agreed on a table of keys, and those of 50,000 are of 4f8ea44, after that. The simulator was that of 8dd9a69 and 11b26d6, with the prices of 4b352f0.
[The journal](simulator-at-scale.md) says how it works.

### With the second message path

    GOGC=200 lanternet-lab sim workloads/stand-in.json --cores 4 --memory 95

**This has not been run.** We estimate 1,100 to 1,400 minutes of CPU, 70 to 85 GB of live heap, and 45 to 57 minutes on 32 quiet cores, so it would miss its time.
The estimate rests on the runs below, which shared their machine with much else, and on [a reckoning of the barriers](simulator-at-scale.md#long-turns). They lack some of the savings that the journal lists.

| Nodes | How far it got | CPU | Live heap |
|---|---|---|---|
| 1,250 | **Passed**: all 97,277, with a quiet p99 of 560 ms | 26 min | 2.1 GB |
| 5,000 | Stopped at 190 s, keeping up | 39 min | 6.6 GB |
| 15,000 | Stopped at 50 s, keeping up | 24 min | 8.6 GB |

### 2,000 sections

    export GOGC=100
    lanternet-lab sim workloads/sections-silent.json --cores 4 --memory 28
    lanternet-lab sim workloads/sections-overload.json --cores 1 --cores-from 20s --client-cores 4 --memory 28

Each has 65,000 nodes, which take 15 to 20 minutes of CPU and 10 GB to start. A network that is behind is slow to finish, so read the last from its lines of progress, and stop it when the load ends.

| Workload | What it does | Result | CPU | Live heap |
|---|---|---|---|---|
| `sections-silent` | 5% of all nodes fall silent at 30 s. Compare the stretches `healthy` and `silent`. | **Passed.** p99 was 755 ms before, 1,725 ms in the first 10 s, and then 1,070 ms. | 72 min | 18 GB |
| `sections-overload` | From 20 to 40 s, 160 cores are offered 14,000 messages a second. | **Missed.** They delivered 1,450 a second, and in the next 10 s 230. Offered 4,000, they delivered 850 and then 190. | 39 min | 20 GB |

The first row is of a longer form, with 64,000 nodes, 1,990 sections, 2,000 messages a second for 60 s and 50,000 recipients, at 627287d. The second is of fbfad32. Each was run once.
The capacity of those 160 cores has not been measured. [The cause of the miss](flow-control.md#many-sections-on-few-cores) was found on fewer sections. [performance.md](performance-at-626e01b6.md#a-hot-section-and-long-paths) has a hot section.

The overload can be had at a thirtieth of the cost, on 63 sections: `lanternet-lab scale workloads/sections-overload.json --machines 5` gives the file, and its `rate` sets the load.
At 21b8048 that network delivered all of 125 messages a second, about 235 of 250, and **85 of 500**.

## A model of 200,000 nodes

**Nothing in this section was measured at the size that it speaks of.** [`scale/plot.py`](scale/plot.py) fits it to the figures beside it, and draws the plots.

- Latency, frames and peers are straight lines in the logarithm of the size, fitted to simulated runs of 1,000 nodes and more. So are the bytes of one link with its vouches, fitted to runs of 1,000 to 6,000 nodes that renewed their keys every minute.
- Proofs cannot be extrapolated so, since in 15 s hardly any key changes. They are calculated. A section changes its key 1.8 times an hour, and each node of another section takes in the link and a trail if the two exchange a message before the
  next change. The same reckoning overstates the links by a third and a quarter in runs of 3,000 nodes that renewed their keys every 4 minutes and every minute.

| Nodes | Sections | p50 ms | p99 ms | Frames | Peers | Links | Proof KB | Checks | Links a second | Checks a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 3,000 | 95 | 370 | 522 | 110 | 107 | 0.2 | 0.1 | 191 | 139 | 144k |
| 50,000 | 1,585 | 407 | 568 | 114 | 154 | 3.0 | 2.6 | 198 | 36.9k | 2.48M |
| 200,000 | 6,340 | 425 | 590 | 116 | 178 | 10.4 | 9.7 | 217 | 518k | 10.9M |

![Proof bytes against size](scale/proof-bytes.svg)

![Checks a second against size](scale/checks.svg)

Attaching a chain of 400 links to each of 50,000 messages a second would cost **20 million** checks of a link a second, if just one node checked each. The model has **half a million**, counting every node that does, and that does not grow
with the length of chains. In signatures, with the vouches and the messages' own certificates, it comes to **11 million** a second, or 54 for each node. A joint signature counts as one, though a stranger's link costs about five.

The model is of nodes that did not linger, and of the protocol before hubs, in which every link had a trail. The run of 50,000 nodes came later, and can be held against it. In its quiet stretch nodes took in 1.9 links and 0.9 KB of proof a message,
where the model says 3.0 and 2.6. That is 24,000 links a second, where attaching every link would be 5 million. It had been running for only two minutes, so the model's figures may yet be the truer.

For CPU there are only the real runs. On machines of two cores it grew by 0.7 ms a message with each doubling, and on those of eight by 1.3. That would be 23 to 34 ms at 200,000 nodes, and some more for proofs, when nothing goes wrong.
**The model says nothing of faults**, and the real run shows that they cost more as the network grows.

Two warnings follow from the model.

1. **Proofs grow with the network, and not with its logarithm.** Nearly every node comes to need nearly every link. At the target that adds 9.7 KB to each message, and 27 joint signatures, or about 8 ms of CPU.
   It was 127 KB before [trails were shortened](proofs.md#short-trails).
2. **Its p99 is a floor.** In the runs that it was fitted to, few messages met a new key, and at the target one in five would. With 3,000 nodes, 1.1 links a message raised p99 from 518 to 551 ms, and 4.5 raised it to 857 ms.
   That last run also paused for handovers 30 times as often as the target would, so it overstates; but the target has 10 links a message. Only a long run can settle it.
