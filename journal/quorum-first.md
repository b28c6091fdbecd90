# Asking the fastest quorum first, and how long to batch

**Decision.** A round asks only the fastest quorum and two spares, and the rest if those are late.
**Partly replaced.** A round still asks the fastest quorum first. How long to batch, and who coordinates, are now decided by [flow control](flow-control.md) and [leaders](leaders.md), and `--linger` is gone.

## The problem

A round needs 21 votes of 30, and the first build asked all 30. Each voter costs two packets, a sync and a
signature. At 100 nodes and 25 messages a second it made 121 frames and 58 syncs a message. A joint signature also
needs its signers chosen beforehand, so someone has to guess who will be fastest anyway.

## The options

Four builds ran side by side, three times each with the cores rotated: 200 nodes in 8 sections on three sites, 50
messages a second, 8 cores a build. All 24 runs passed. Compare within a column: the host's noise moved all four together.

| Certificates | Asked | CPU ms a message | p99 ms, healthy | Syncs a message | p99 ms, a quarter of the busiest section killed | p99 ms, first 10 s of a third silent |
|---|---|---|---|---|---|---|
| Lists | all | 78, 77, 78 | 523, 523, 523 | 48, 44, 49 | 1,038, 1,136, 544 | 3,228 to 3,978 |
| Lists | quorum + 2 | 73, 71, 69 | 528, 523, 517 | 40, 37, 40 | 1,091, 1,267, 533 | 3,427 to 4,181 |
| Joint | all | 60, 55, 54 | 523, 512, 512 | 48, 44, 49 | 1,124, 1,267, 566 | 2,726 to 3,427 |
| **Joint** | **quorum + 2** | 50, 54, 49 | 517, 589, 512 | 40, 37, 40 | 1,147, 1,442, 512 | 4,265 |

Asking all is the code before commit 062ccc1, and is still what `spares = 32` gives. We kept the quorum with two
spares: it saves 7 to 10% of the CPU and 17% of the syncs, and costs nothing when the network is healthy. It does cost
about a second of p99 in the first moments after a third of the members fall silent, until each coordinator has learnt
whom not to ask. With no spares, one slow disk would cost a second trip.

Members that are not asked still get an inbox's messages, since their readers want them at once, but neither sync nor
answer. Of an outbox they hear only the receipt.

## What went wrong

**Choosing the signers afresh for each round made overload worse.** We ranked members by a running average of their
delay. On a busy machine that is noise, so every round had a new set of signers, every verifier paid for a new joint
key, and the fixed wait for stragglers ran out, so that the shares were thrown away as well. With 400 nodes on 8 cores
only a quarter of the rounds ended joint, a message cost 106 ms, and the run failed. An optimisation that stops working
under load is a trap: the network falls behind, and then needs more CPU to catch up than it needed to keep up.

Now a member is ranked by its *best* time in the last half minute, the set is kept for as long as it answers, and a
round that is already slow waits longer for its signers. The same run then had 84% joint rounds and 61 ms a message, and
passed (one run each).

**Members that were not asked made handovers dearer.** They lack the outboxes that are in flight, so under a backlog
every pair of members differed in hundreds of leaves. One overloaded run of `reshape.json` sent 67 GB. A question about a
leaf now carries short marks of what the asker has, and only the rest is listed. Sync is still the second largest part
of the bytes when a section is both behind and changing.

## How long to batch

At first, never when idle: the clients of a section were spread over its members, so a wait would have caught nothing. Since [they gather](throughput.md) at
one member for each region, a coordinator has about five requests a second at the target's load, and waiting pays. These are simulated runs of 400 nodes
for 15 s, one each. The last three also hold proposals, as below.

| | p50 ms | p99 ms | Frames a message | Syncs |
|---|---|---|---|---|
| Never wait | 335 | 513 | 108 | 43 |
| **Hold proposals for near members** | 326 | 487 | 94 | 38 |
| And wait 75 ms | 472 | 636 | 77 | 27 |
| And wait 150 ms | 575 | 776 | 67 | 22 |

**Holding is free.** A round ends when the farthest of its quorum answers, so a near member's vote only waits at the coordinator. Its proposal can wait
instead, and the next may join it in one packet and one sync (`internal/protocol/round/post.go`). We had calculated a saving of a quarter, and got an eighth.
The first measurement showed only 7%, because the simulator's applications still picked a near member at random, unlike the real client.
With one leader for a section it saves less. In a simulated minute of `steady.json` without churn, a message takes 47.2 frames for 50.2, 17.0 syncs for 18.2, and 25.7 ms of CPU for 26.2, at the same p99.

**Waiting is not**: it costs twice its length in p99, which is the number that matters most. So a request waits only when
[the machines are busy](lag.md), or when the operator asks for it with `--linger`.

### One coordinator for a whole section

This was calculated and turned down, and [built later](hubs.md). With all of a section's 16 requests a second at its most central member, 150 ms would gather 3.4 of them where it now gathers 1.7,
and on the three sites of `steady.json` p99 would be no worse. That is about a third of all the CPU of a full machine. But where no site is central it adds a
round trip to every message, and one node would carry all that three do now. Among 1,000 machines of 50 nodes some would hold six or seven such hubs, and a path crosses
seven sections, so the fullest machines would set everyone's p99.
