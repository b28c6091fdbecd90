# CO4. Without the anchors, a network in which every section is stale is slow to catch up on full machines

State: open. Sections now [leap](../leaps.md) while most anchors are up and have caught up themselves. Otherwise mail can still be minutes late. Where only nodes and clients are stale, it was fixed by [RC5](RC5.md), [CP1](CP1.md) and [CP2](CP2.md).

**Found by.** The review of 273faac.

**How it showed.** With 1,150 nodes on 24 cores, over half of them and of 92,000 clients 640 links behind, and forks under old keys on offer, 5,776 of 37,608 messages had arrived after 150 s. Memory then ran out.
With 400 nodes on three cores and a burst at the start, `stale-sections.json`, in which all sections are 400 links behind as a whole, had delivered 1,172 of 11,025 after seven minutes, at 3 a second. In another run, 2,400 of the 2,908 keys that nodes lacked were still lacking after 100 s.

**Cause.** Each member routed its own question for each distant chain, so 25 copies of 85 KB went through the leaders, who have the least time. The answers came late, and every node then spent its one wide packet, of about 100 frames. In 110 s the relays carried 82,000 questions and 563 MiB of answers, for under 900 walks.
Every member walked, though a quorum's signatures are enough, every one gathered its own certificate, and every one routed a question for the destination's members.
A walk kept a member from its clients for seconds. Those took it for gone, and asked seeds and anchors about their section. Those routed each question up to four times, long after the client had hung up. The retries of [RC1](RC1.md) took what was left.

**Fix.** All but the third change nothing unless the machines are full.

- One member, [the scout](../../docs/peer-protocol.md#delegates), fetches a chain or a first census for its section, and gathers the certificate. It asks a quorum and one more, and three more each time that those are too few. The rest take the key from the table.
- A question about a distant section has 1.5*T* by the peak. Any question goes wide only at its fourth attempt.
- A node stops routing a question whose client has hung up.
- A Go client pings a member whose proof is slow, and asks no seed while that needs rest. It asks the anchors for no second opinion while over a third need rest.

The workload now drains, in four to seven minutes, by how busy the host is: [the runs](../flow-control.md#stale-sections). What is left is that the walks which must be made take the first 100 s or more, and the mail that has become overdue by then is delivered by offers, at about 40 a second, before the rate rises. The run of 1,150 nodes has not been repeated.
With budgets, 270 real nodes on six cores, half of their sections 200 links behind, had caught up after 20 s of a rising load ([the runs](../collapse-attempts.md)). That is far milder than `stale-sections.json`, which those runs did not repeat, so the bug stays open.

[A walk now costs half as much](../many-sections.md#stale-sections), and three fifths of that is its signatures. A chain is still checked in one turn, which takes about 50 ms for 400 links.

**Test.** `TestFullMachines/StaleSections`, in `internal/lab/sim`, must pass with the anchors up, and is expected to fail without them. Its cores carry the same mail if nobody is stale. The fixes have `TestTheWayBackLastsLongerOnlyWhileTheRelayLags`, `internal/protocol/core/scout_test.go`, the last two of `internal/protocol/clientcore/rest_test.go`, and `make collapse ONLY=stale-sections`, which needs cores of its own. That names this bug if mail is still on its way at the end, but no longer excuses mailboxes that cannot be read.

**Cost.** On full machines, each hostile or dead scout holds a long chain back for 4.5*T* and three quarters of the backoff, which is 25 to 70 s, and a silent third holds up a certificate for about as long. A hostile relay holds a question up for three attempts there, and one that a client has asked gets no wide packet in time.
A node keeps a distant section's whole census, and not only its members. No format has changed. The TypeScript client is as it was.

**Tries that failed.** Having a full node route only four clients' questions about other sections at once delivered no more. It would also have let a few hosts shut new clients out.
Keeping mail at the entrance until its destination's chain was walked made fewer offers, but cured nothing before the rest was in place, and was dropped. It has not been tried with the rest, and may shorten what is left.
Giving every question that patience kept an anchor that had been paused from returning within 30 s.
Longer waits for questions, with one scout and no other change, had delivered under a third after 260 s.

## The run of 1,150 nodes, on five cores

At 626e01b6, 1,150 nodes on 27 cores had delivered a seventh of their mail after four minutes. We did not repeat that size. These are single runs on a busy host, with the nodes on four cores and the load generator on a fifth.

| Workload | Nodes | Links | A second | Outcome |
|---|---|---|---|---|
| `stale-storm` | 215 | 500 | 54 | All 3,234 had receipts within 6.6 s, on 2.1 cores. Nodes took 527 links in all. It was stopped before the mailboxes were read. |
| `stale-sections` | 400 | 400 | 43 | All 2,523 arrived, 89 of them late, the slowest after 39 s. |
| That, with the fork | 400 | 1,000 | 43 | **1,551 of 6,480 after four minutes,** when it was stopped. |

So stale nodes and clients cost next to nothing, at the same nodes for each core. Stale sections do, and the third run has about as many links to walk on each core as 1,150 nodes would with 640.

**The lab's part.** In the second run nodes took 795,411 links, of which 1,024 came twice. That is about 19 walks for each pair of distant sections, which is the quorum and one more that the table needs.
It is 0.2 s for each node, but the lab puts 100 nodes on a core. The third run's walks alone need a minute of all four cores. The generator had CPU to spare while it sent.

**The product's part.** The third run took far longer than its walks. Routed questions and their answers used a quarter of the cores, at 12 MB a second. In one minute 689 whole chains were sent, where about 105 were needed.

- A member trusted its scout to be slow only while its own lag was high. But a member that only waits is run promptly, so each gave up on the scout and asked for itself. It now also goes by its machine's utilization.
- A relay forgot the way back after 20 s, however slow the machines were. The answer was dropped after all its work, and asked for again. The way back now lasts 10*T* if that is longer.

| The third run, with 1,000 identities in place of 6,000 | Before | With both |
|---|---|---|
| Whole chains sent by routed answers | 689 in 60 s | 384 in 115 s |
| Receipts after about 85 s | 366, when it was stopped | 440 |
| After 215 s | 1,112, with 6,000 identities | 3,601, when it was stopped |

Routed questions now take a fifteenth of the cores. The two changes were not measured apart. Their cost is that a hostile or dead scout holds a chain back on a crowded machine as long as it does on a lagging one.

The third run was then repeated unchanged, with both changes, and had caught up after about 60 s. That is no clean comparison: other fixes had been merged, and the host was quieter, so that a message took 30 ms of CPU where it had taken 43.

**What is left.** On the busy host, walks fill half of the cores for two minutes. Overdue mail then drains at 20 to 45 a second, as in [CR1](CR1.md). Members still route their own questions for a census after one try at the scout, and a twentieth of the links came twice.

**A try that failed.** Mail that needs no distant key waits too, since a chain is checked in one turn. [A patch](../walks-in-parts.patch) checks 24 links in each turn, one chain after another. In the second run:

| | Late | Slowest | p50 with one section on the path |
|---|---|---|---|
| As it is | 89 | 39 s | 7.7 s |
| In parts | 362 | 52 s | 13.5 s |
| In parts, with a pause that grows with the lag | 118 | 44 s | 7.5 s |

With the pause the third run had 1,436 after four minutes. We think that such mail waits for the other processes on its core, and not for its own node's walk. The patch was not tried with a core for each node.

## With leaps

| At d8fe1d91 | p50 | p99 | Slowest | |
|---|---|---|---|---|
| `stale-leaps.json` on real processes, seed 9211 | 0.75 s | 3.9 s | 5.0 s | Passes |
| Simulated on three cores, with the anchors killed, seed 9411 | 169 s | 242 s | 264 s | All arrive, once and in order, and 2,536 of 2,570 late |
| The same at 252d2197, which walks with or without anchors | 185 s | 290 s | 297 s | Likewise, and 2,547 late |

Stale nodes and clients no longer bring a network down: 1,200 nodes with 100,000 clients keep up in the simulator, and delivered all their mail [on real processes](../crowd.md#the-whole-crowd-on-real-processes). Some of that was late, since 78,000 readers filled the one machine, but keys took only 0.4 of its cores. So what is left here is the walk without anchors.

### Without the anchors, on real processes

The three anchors were frozen from time 0. The nodes had three cores, and each row is one run.

| Workload | Build | Outcome |
|---|---|---|
| `stale-leaps.json`, seed 7721 | ac3d8831, and an anchor's quicker retry | 475 of 2,562 receipts after 224 s, and 2,084 when the clients stopped after 529 s. All but two that were never accepted arrived, once and in order, but we did not see the end without anchors. |
| | 252d2197 | 287 after 228 s, when it was stopped |
| [`stale-crowd.json` at 140 nodes](../statements.md#what-it-gains), with the fork, seed 7722 | 9f3bce46 | Passes, with p50 1.0 s, p99 6.5 s and the slowest 8.4 s |
| | 252d2197, on a busier host | All arrive, 709 late, with p50 21 s, p99 54 s and the slowest 70 s |

Nothing false was accepted, and both builds reported the fork. [With the anchors up, the whole crowd has since collapsed once](../crowd.md#the-whole-crowd-with-statements).

**Known issue.** When many sections are hundreds of keys behind at once, and most anchors are down or as far behind, each needs about a second of CPU for every other section that it deals with. On full machines all mail is late until that is done, and the backlog then drains slowly. With 400 nodes on four cores the slowest receipt took 39 s if all were 400 links behind, and over three minutes with 1,000. No loss has been seen.
