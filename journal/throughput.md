# A busy section

**Decision.** A busy section batches its mail through a few coordinators, where clients and relays used to spread it over all members.
**Partly replaced** by [the new message path](message-path.md) and [flow control](flow-control.md). Lanes, chasing and lingering are gone, and the figures here are of the path that had them.

## The problem

One section of 25 should record 5,000 messages a second from many senders. `workloads/speed-hot.json` asks for that,
from 400 senders in 8 sections at three sites, with all 200 nodes and all clients on one machine of 32 cores.
At first it could not keep up with 2,000. One stream alone managed 2,107 a second at once, for 3.4 ms of CPU each.

The difference is batching. The one stream made a round for every 38 messages. The 400 made one for every 2.4, since they
were spread over 200 coordinators, and a coordinator batched only when four of its rounds were open. A round costs
every voter a packet, a sync, a signature and a share, and then a check in every member at the far end.

## What we tried first

One run each, unless said, on a machine whose host took much of the CPU away at times. All of them were
overloaded, so their CPU includes retries. The first three rows are from before the throttle, and had a shorter warm-up.

| Change | Offered a second | p99 | CPU ms each | Verdict |
|---|---|---|---|---|
| None | 2,000 | 25 s | 21 | passed, barely |
| Rest by the section's rounds; batched checks | 2,000 | 43 s | 32 | failed: late |
| The same | 5,200 | | | stalled at 30%, and was stopped |
| Rest by the section's claims, up to 250 ms | 1,500 | 29 s | 26 | failed: late |
| The same | 2,500 | 34 s | 20 | failed: late |
| Up to 150 ms, and one member for each region | 2,500 | 16 s | 13 | passed, but behind |
| The same | 4,000 | 30 s | 12 | failed: late |
| With signer sets kept and links joint, three runs | 2,000 | 16 to 22 s | 15 to 16 | passed, but behind |
| The same | 5,200 | 28 s | 8.8 | failed: 307 of 109,010 late |

Our script also printed a rate of delivery. It assumed that the runner samples on time, which it does not under overload, so we removed it.

**Resting was our first guess, and alone it did nothing.** A coordinator waits between its rounds while the section is
busy. Measuring that in rounds was a mistake, since resting lowers the very figure that it goes by. Measured in claims, it still
left 200 coordinators with four rounds a second each. We had guessed a round at 6 ms of CPU in all. At light load it is over 20.

**Fewer coordinators helped, though not enough.** CPU for each message fell by a third, and nothing yet kept up with 2,000 a second.
Clients and relays used to spread themselves over a section on purpose. Now all near
members count as equal, and the tie goes to the first seat, which is the most senior. So a section has about one coordinator for each
region, no message was added, and any member can still take over. We did not build the alternative, in which members hand their
batches to a hub, since it needs new messages and a new kind of timeout.

It has a price. One member carries its region's traffic, sees who writes to whom, and can delay all of it until it is passed over,
where before each did so for a share. At the target load it gained nothing. Side by side, in one run each:

| | Spread | First seat |
|---|---|---|
| steady.json, 40 s: p99 and CPU (ms) | 538, 64.9 | 555, 65.1 |
| A quarter of the hot section killed: p99 | 507 | 507 |
| A third silent: p99 in each 10 s | 3,531, 2,836, 2,517 | 3,461, 3,102, 2,371 |

**Senders' signatures are checked in batches**, and no longer twice at the entrance. We did not measure that alone, nor
the first seat without the rest. Nor did we try a sweep of the rest's length.

## What made it keep up

By now the store and the client were cheaper, and the rest had given way to a linger that follows the section's lag. That alone
carried 4,000 a second. Each row is one run on a quiet machine of 32 cores, with 15 s at the full rate unless said. Some were
profiled, and the host took away from 1 to 95 s of CPU, so small differences mean nothing. All passed.

| Change | Offered a second | p50 and p99 (s) | CPU ms each | Joint rounds | Disk writes (GiB) |
|---|---|---|---|---|---|
| None | 4,000 | 1.0, 1.8 | 6.6 | 76% | |
| One term for a sender's key; a longer grace for a large round | 5,200 | 2.1, 6.6 | 5.6 | 69% | |
| More nonces kept; a full round is followed at once | 5,200 | 1.5, 4.7 | 5.4 | 91% | |
| The same | 7,000 | 3.7, 13 | 5.0 | 89% | |
| The same, with the store handing Pebble finished tables | 5,200 | 1.3, 3.5 | 5.2 | 93% | 16.6 |
| Trial: no compaction | 5,200 | 1.0, 2.0 | 4.8 | 96% | 9.1 |
| Trial: Pebble's value separation | 5,200 | 2.1, 6.7 | 5.3 | 89% | 15.8 |
| Trial: that, and a linger half as steep and long | 5,200 | 1.4, 3.9 | 5.1 | 91% | 16.1 |
| Tables of up to 16 MiB, for 20 s | 5,200 | 1.2, 3.1 | 4.7 | 94% | 13.1 |
| The same, for 30 s | 5,200 | 1.5, 4.5 | 4.3 | 90% | 18.9 |

**Coordinators barred honest members.** Half of the large rounds ended in a list of 17 signatures, which every client and
every member at the far end then checked. We guessed that they gave up too soon on the last signer, and made the grace 2 ms a claim.
The share did not rise. A line of log for each round showed that most had never tried for a joint signature. A member kept ten nonces, and the
votes still on their way could offer enough new ones to push out the one just spent. It then gave no share, and was barred for
a minute. It now keeps 69. We left the longer grace in, and have not measured it alone.

**Compaction stalled everyone.** Each table of 2 MiB held a little of 400 streams, so it overlapped all the others, and every few
tables Pebble rewrote the whole mailbox. All 25 members did so together, on the one disk. Value separation should have been the cure,
but the writes did not fall: the profile shows that compactions of ingested tables leave values where they are. Compacting later would make reads dearer
for every node. So only a store that has been written fast for 4 s makes larger tables, and pays for them in memory.

**One round at a time was a ceiling.** Under lag a coordinator had one round open, of at most 512 KiB. That is 736 of these messages, so a
third of 5,200 a second needs a round every 420 ms (calculated). What a full round leaves over now follows it at once.

**A sender's key is one term of the batch check**, however many messages it signed, and stays decoded. `BenchmarkAllSigned` gives 17 µs a signature
when all keys differ, 14 in runs of two, 12 in runs of four and 11 for one key.

## The result

`speed/measure.py speed-hot`, with 5,200 a second for 20 s. The first two columns alternated.

| | `638556d` | `022ef34` | The same at 4,000 | At 6,500 |
|---|---|---|---|---|
| Late receipts, of 109,010 | 3,079, 209, 5,738 | none | none | none |
| p50 (s) | 17.0, 14.8, 18.4 | 1.14, 0.98, 1.01 | 0.68 | 1.15 |
| p99 (s) | 33.5, 27.4, 34.5 | 3.04, 2.06, 2.21 | 1.23 | 2.52 |
| p99 elsewhere, last 10 s (s) | 25.3, 17.0, 22.7 | 1.73, 1.17, 1.29 | 0.80 | 1.41 |
| CPU for each message (ms) | 9.3, 8.8, 9.7 | 4.4, 4.4, 4.4 | 5.7 | 3.8 |
| Peak memory of a node (MiB) | 155, 163, 155 | 117, 107, 113 | 94 | 124 |

Over 50 s at 5,200, p99 was 1.7 to 1.9 s in four periods of 10 s, and 4.6 s in the last. A run at 8,000 had not ended when we stopped it after 85 s,
so we have no figure. steady.json, in one run of 30 s each, had a p99 of 549 ms at `9dd34f4` and 538 at `022ef34`.

**The linger broke the single stream.** At `022ef34`, `speed-pipeline` fell behind, with a p99 of 5.5 s. A window of 1,024 carries 2,100 a
second only while a receipt takes under 490 ms, and two lingers can add 300. So a run of 32 messages or more no longer waits.
Three runs then had a p99 of 341, 318 and 351 ms, and one of `speed-hot` at 6,500 had 2.54 s, as before.

## What is left

Other sections stay within twice their usual p99 at 4,000 a second, but not at 5,200. They carry the senders' outboxes, and they share the
cores and the disk, so they linger too. The load generator was at times 170 to 350 ms late, which counts against them.

Ten times CometBFT is out of reach: 6,500 a second takes 25 of the 32 cores. Senders' signatures are 38% of a hot member's CPU, and 28% of the others'.
Inboxes could skip them if a position's hash covered the signature. That would save about a tenth in all (calculated), so we left the format alone.
Compactions still grow with the unread mail. Storing bodies in the order of their arrival would end that, and we have not built it.
