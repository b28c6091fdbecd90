# A crowd of clients

**Decision.** The clients of one program hold one copy of each key, and each still verifies for itself. An idle client checks its key with one small call to one member. All who put the same question to a node share the one that it routes.

Every figure is from one run, on three cores of a shared host. The last section has the largest.

## The problem

With 92,000 clients the lab's load generator filled five cores and 52 GB. The 1,150 nodes spent their time on routed questions for keys: see [CW1](bugs/CW1.md).

Profiles with 5,000 clients showed where the generator's memory went.

- Each client held each key twice, encoded and decoded, even keys that it had been handed ready-made. That is 2,846 bytes for a key, and the large network has about 46.
- The emulated delay took 390 MB for 8,000 connections, in buffers and channels.
- Every 45 s each idle client pinged up to three members, and was sent its section's census again, both encoded and readable.

Its CPU has no such peak. Writes, the scheduler, the collector and signatures take about a tenth each.

## The generator

| Change | Gain |
|---|---|
| Keys are interned (`kv.Interned`), and a verifier keeps the keys that it is given | 414 bytes for a key, down from 2,846 |
| The delay is a queue with a timer | Its buffers take 25 MB |
| `Prove` leaves out a census that the client holds | The nodes' API bytes fell from 223 MB to 45 MB in the run below |
| An idle client pings at its 1st, 2nd, 4th, 8th upkeep and so on | 15% fewer calls in that run |
| The lab collects garbage just before time 0, and lets its heap grow by 150% | The last row below |

The run has 110 nodes in four sections, 20,000 readers, 802 senders and 15 messages a second. Otherwise it is `stale-storm.json`, with no fork.
Two cores of nodes cannot take 1,000 new readers a second, and collapsed when they were given those. So for these runs the lab was built to start a client every 4 ms, and a reader every 7. All four passed.

| | Generator's cores | Its memory (MiB) | Nodes' cores | p99 (s) |
|---|---|---|---|---|
| Before, at 3b94ac2c | 0.87 | 3,034 | 1.53 | 1.9 |
| With the first four changes | 0.83 | 1,895 | 1.67 | 1.8 |
| And the generator alone on one core | 0.73 | 1,940 | 1.55 | 4.7 |
| And with the last change, and other work that had landed meanwhile | 0.61 | 2,253 | 1.29 | 1.4 |

**So the gain is in memory and bytes, and hardly in CPU.** We had expected the pings and the census to matter more. On one core each collection still fills the generator for a few seconds.

Scaled to 100,000 clients that all read, the last row is 2.9 cores and 11 GB. The keys of 42 more sections add about 4.5 GB, and 230 more messages a second perhaps 0.6 cores.
That fits four cores and 20 GB, with little to spare. In a collapse it would not: with hedged calls open, 20,802 clients had passed 3.3 GB when that run was stopped.

## The nodes

The simulator ran `stale-storm.json` with 30 messages a second, three times that for the first 10 s, 2% churn a minute and no fork. Its 400 nodes had 1.5 cores from 1 s on, which is too few. It was stopped before the mailboxes were read.

| | At 5e367523 | With these changes |
|---|---|---|
| Calls of `Prove` | 31,670 | 15,532 |
| Frames of routed questions, and of their answers | 19,512 | 3,355 |
| Handshakes | 8,623 | 2,453 |
| p50, p99 and slowest receipt (s) | 11.7, 49, 68 | 6.9, 32, 40 |

The changes were not measured apart. With three cores and twice the mail, where the nodes keep up, the receipts came as before.

- **Only questions in flight are shared.** A cache of answers would save more at the anchors. But a client that has just been shown a new key must not be told that nothing is new.
- **A question about an expired key is shared only for the same address,** since that key may stand for many sections by now, and one of them may be dark.
- **A delegate has 3 s, whatever the load.** At first it had the whole first attempt. On full machines that outlasts the client's 8 s, so one silent member kept a trail from every client.
- **A delegate is asked only for the trail.** At first it was given the client's question, and sent its fellow links that the fellow had. The simulator's check of P5 caught that.
- **On calm machines each member that has clients still routes its own question,** once for each key.

## What is left

**A reader's audit is nearly all that an idle client costs.** Every 14 s or so it opens a `Read` at another member. That takes about 0.5 ms of the node's CPU and 0.4 ms of the client's, and a sync of the node's disk, since the pass is recorded against replay.
So 10,000 idle readers cost their section a third of a core and 700 syncs a second. Auditing more rarely, leaving the answer unsigned, or syncing later would each weaken a defence, so none was done.
A call that only says whether there is new mail would need no record of its pass, and no hangup. That is the next thing to try.

A reader's start also takes a quorum read, and a new client up to 50 pings. The lab now spaces its clients' starts, since a full generator made every member seem far.

## A quarter of the crowd

`stale-crowd.json` has 100,000 clients. We ran a quarter of them, on 110 nodes with three cores, at 40 messages a second and without the fork.

**The first try never reached time 0.** It had 22,745 clients and gave the generator one core. The generator started a client every 4 ms, and made up for the time that each collection took. Clients that started meanwhile found every member far, and pinged all 25 twice. It had passed 9 GB when we stopped it.
The generator now rests for as long as its timer was late. With two cores it then connected 24,946 clients in 93 s, and the run passed. We did not try one core again, so the two changes were not measured apart.

| 24,946 clients, of which 22,800 read | Measured | Times four |
|---|---|---|
| The generator's cores, in each 10 s of sending | 0.9 to 1.4 | 3.5 to 5.5 |
| Its peak of memory | 3.2 GiB | 13 GiB, and more keys |
| The nodes' cores | 2.1 to 2.6 | |
| p99 in the first 30 s, and after | 1.9 s, 2.6 s | |

**So 100,000 clients fit 20 GB, but need six cores and not four.** The slowest 1% waited for handovers, on nearly full cores, and only 7% for keys.

In a profile of the generator a quarter is system calls, a sixth the scheduler, and a tenth the signature on each audit's answer. Nothing else stands out.

- **An audit now stands for the routine check of the key,** since its answer names that. An idle reader makes 5 such checks in an hour, and not 80 or more. That is a quarter of its calls.
- **A standing second subscription** would replace most audits, and notice withheld mail at once if its member is honest. But it takes a new member in each 16 s to pass a hostile third in two minutes, and that is the cost. It was not built.
- **What would remove the audits** is a statement that witnesses sign every few seconds, over all mailboxes with unread mail. The reader's own member would push one path from it. [A form of that](statements.md) has since been built.

## The whole crowd, simulated

`lanternet-lab sim workloads/stale-crowd.json --cores 26 --cores-from 1ms --until 72s`, at d8fe1d91, has 1,200 nodes and 100,000 clients that each verify for themselves. It was stopped before the mailboxes were read, so it has no verdict.

| | Messages with receipts | p50 | p99 | Slowest | Nodes' cores |
|---|---|---|---|---|---|
| The first 30 s | 9,038 | 0.63 s | 1.7 s | 5.4 s | 12 |
| After that | 14,706 | 0.64 s | 2.1 s | 6.5 s | 13 |

The network keeps up, with about 200 messages in flight throughout. **The aim, a p99 of 1 s, is missed.** The worst 10 s are those with the most retransmissions, so we put them down to the twelve crashes in each minute, but did not trace them. The best 10 s have 1.1 s.
`Tell`s take 0.46 cores in the first 10 s, and 0.1 later. Readers' audits are 5,500 calls and as many syncs a second.

## The whole crowd, on real processes

**It missed the aim by far.** That was one run at 3f429ef9, with seed 9301, on 32 cores: [the report](the-climb-crowd-report.txt). All 27,186 messages were read once and in order, and the fork was reported. But after the first 30 s the median was 4.4 s and p99 32 s, and 327 messages were late. The verdict was `NOT MADE`, since the hypervisor withheld cores at the start.
The machine was full: the nodes took 19 to 21 cores, the generator 7 and 17 GiB, and the hypervisor up to 4. The network carried its load, and its backlog fell from 70 s on.

Keys were not the load: `Tell`s and their relaying took 0.4 cores. Readers were. Their audits were 4,000 calls a second, and most of the syncs, which all nodes made on one disk and which took up to 130 ms at the median. The simulator gives each node a disk of its own, and the generator all the cores that it needs.

## The whole crowd, with statements

**It collapsed.** That was one run on an older machine of 32 cores, with [statements](statements.md). The first 10 s had a p99 of 2.0 s. From 20 s on the backlog grew, and 14,945 of 27,022 messages had receipts when it was stopped. It left only its lines of progress, so what follows is inferred from smaller runs.

**The nodes took 16 cores before any mail, but they were not idle.** For those 80 s the lab was starting 78,000 readers, each of which asks a quorum. With 140 nodes that phase takes 1.6 to 2.1 cores, and 2.4 with audits. Once all have started, nodes and mail together take 1.1.

We suspected the statements: a slow section makes them late, and its readers then audit. The simulator ran the 140 nodes with the fork and too few cores, just before and after that change.

| Cores | Receipts in 90 s, with audits | With statements |
|---|---|---|
| 1.2 | 1,230 | 2,013 |
| 0.8 | 416 | 903 |

So statements make an overload no worse, and do not prevent one. With 1.2 cores, calls rose from 175 a second to 2,900 after the first handovers, and only about 300 were reads. Routed questions for clients rose with them. **We think that idle clients' checks of the key feed the overload:** each handover has them all fetch a link and a census, and a slow answer sends a client on to other nodes. An idle client holds no `Busy`, which comes only with a `Send`. That is the next thing to test.
