# Overload, and why it did not end by itself

**Decision.** A node whose own rounds were slow narrowed a window, as TCP does, and refused new mail beyond it.
**Replaced** by [flow control](flow-control.md). Mail waits at the entrance for a window, and is no longer refused for congestion.

All runs here were on a 32-core machine shared with other work, or on 8-core machines where that is said. Each was
run once, so small differences mean little.

## The problem

The first runs on real processes passed while CPU was plentiful. Once it was short for about ten seconds, the network
never came back. `stale.json` delivered 399 of 6,074 messages, at 4.8 s of CPU and 122 MB each, and it dragged down a
`grow.json` that had been running well beside it. The simulator had shown nothing, since CPU costs no time there.

Slowness looks like loss, and every answer to loss costs more than the first attempt. A retry goes to 3, 6 or 11 nodes
at each hop. After 5 s the other members start to take over, until all 30 carry the same stream. A client that waits
too long makes yet another member its coordinator. The entrance refused only at 20,000 held messages, which was never reached.

## Options

Only the last was built; the others were rejected by argument.

- **Longer backoff.** It must stay short enough to deliver within 30 s of a heal, and 30 members retrying even every
  12 s is several times the load of the message.
- **Judge congestion by how long receipts take**, or let the far end say "busy". A single hostile relay could then
  throttle a node, and keep its retries narrow.
- **Members announce that they are at work on a stream.** Ten hostile ones could postpone it past the deadline.
- **Judge it by the node's own rounds.** A round that nobody objects to and that takes over a second means that the
  section is overloaded or has no quorum. Fewer than a third cannot cause that. A partition elsewhere does not either,
  so messages are still accepted and held through one.

That signal drives a window like TCP's on the errands that a node carries, first attempts, retries and takeovers alike
(`internal/protocol/delivery/throttle.go`). With no room, the entrance refuses. Under strain, retries go no wider.

## Measured

100 nodes on 4 cores, which carry about 80 messages a second, were offered 300 a second for 20 s, and 15 before and after.

| | Delivered of 7,476 | Peak memory |
|---|---|---|
| Without the throttle | 1,388 after 153 s, when it was stopped | not recorded |
| With it | all, by the end of the 120 s | 91 MiB |

The next steps were measured on the first 40 s of that workload, 6,263 messages.

| Change | Before | After |
|---|---|---|
| Refuse before checking signatures; a client that is refused often slows all its streams | 118,771 refusals, done at 119 s | 61,707, done at 107 s |
| After congestion, wait 15 s before taking over, and twice as long before retrying | 520 takeovers, 1,115 retries, 44 ms of CPU a message | 92, 581, 39 ms |

These two are weak evidence. Later, one build was run twice at once, on different cores, and made 24 takeovers on one
set and 405 on the other, because of what else ran there.

On 8 cores, `faults.json` and `partition-no-quorum.json` had failed by 1.3 s and 5.6 s, each in the rush after a heal. Both
passed with the throttle; the copies of a retry had begun to take turns at the inbox in the same build.

## A second loop, through handovers

With churn it still collapsed, and the profile showed something else: 28 to 36% of all CPU went to answering a sync's
questions. A backlog makes ledgers differ, so each handover asks more, so it takes longer, so the backlog grows. One
owner's boxes lie at the end of a path about 25 levels deep, and the hash tree read the disk on both sides of every
level for every question, because it did not cache empty subtrees. Now it does: 6.3 ms a question became 0.5 ms
(`BenchmarkExpandABusyLedger`).

## What failed, and wrong guesses

- The throttle brought a bug of its own. A congested node with a gap in its own inbox retried to itself for ever, within one
  turn, since the retry no longer went wider. The simulator found it by running out of memory.
- The first measurements flattered the network. The load generator was starved along with the nodes, and sent up to a minute
  late. With nodes at a lower priority it keeps time to within a second, and refusals went from 24,358 to 118,771.
- A section takes whoever asks when it has room, so some refused messages wait far longer than the rest. A client that asked
  more often for streams 8 to 30 s old, and less often for younger ones, did not mend that. Side by side on the same cores,
  721 messages were late instead of 953, but p99 was 50 s for both, with 60% more refusals. It was dropped.
- Bytes looked like the cause, at megabytes a message. In the profile, reading and writing sockets was about a tenth of the CPU.

## Goodput: keeping the work together

The throttle ended the collapse, but only about 30 messages a second were delivered during a burst, and refused ones got in by lottery. We logged
each node's state every 2 s. Three coordinators carried 240 a second for 10 s. Then a busy one looked dead, clients and relays turned to others, and with the
work spread over 70 coordinators and done twice, about 100 a second were accepted.

The burst here is 300 a second for 20 s, on 4 cores. Each row is one run on a busy machine, and the first had 2,200 more messages in a quiet tail.

| | Drained, from the burst's start | p50 | Takeovers | Detours | Refusals |
|---|---|---|---|---|---|
| The throttle, and relays that chase | 70 s | 30 s | 7,099 | 12,023 | 47,043 |
| A window on each member's own round times, and one trial takeover before more | 75 s | | 1,666 | 2,977 | 53,592 |
| That, a queue at the client, and relays that spare a lagging hop | 37 s | 12.6 s | 11 | 845 | 18,666 |
| The section's median lag in place of that window, with little refused | 72 s | | 5,328 | 6,053 | 4,108 |
| **That, and an intake for the whole section** | 36 s | 6.0 s | 19 | 348 | 9,550 |

- **The client has one queue** (`internal/protocol/clientcore/send_queue.go`). Each refused stream used to ask by itself, so the asking grew with the backlog, and it fell on the busiest member.
  Now refusals space all of a client's calls, up to 2 s apart, and its oldest message goes first. Between clients it is still chance.
- **The intake** (`internal/protocol/delivery/intake.go`). A limit for each member is no limit, since a refused client goes to the next. While the lag says congested, a section
  takes a stream only if fewer wait than it clears in 2 s, and only at a member that already carries a share. The window on round times was dropped, to have one signal of congestion and not two.
- **Congestion is slow to end.** 200 nodes on 3 cores, with a burst, a kill and a wave of churn, still collapsed: as work piled on a few nodes the median lag fell
  to about the threshold, and there followed 198,000 wide packets, and up to 750 detours a second. Now it lasts until the lag is a quarter of that. Meanwhile a member takes over one stream
  in 8 s, and relays wait 4 s before a detour. The same run then drained 15 s after its load ended.

Wrong guesses: that a node could tell from its own timers (idle ones woke 30 ms late while coordinators woke 1.5 s late), and that admission alone would do (the second row).

`make overload` then offered 750 a second (it is now 1,350), and checks that this is three times what is carried meanwhile, and that no *accepted* message waits 30 s. Its first such run failed that, at 32.6 s.
We guessed at rationed takeovers, and a resend is now acted on after 10 s whatever the lag. The next run passed, at 14.8 s and 79 MiB, and had drained 60 s after the burst began.
The guess was wrong. Later runs failed at 30.6, 46 and 53.5 s, and a trace of the worst message in four more showed that the network had delivered it in 2 or 3 s.
It was the client that had not come back for the receipt: the stream waited in the queue behind older ones that were still being refused. A stream that is owed a receipt now waits there 3 s at most.

## Left

- Messages that wait at the client miss the 30 s deadline.
- While a section is congested nearly all its retries are narrow, so black holes then cost far more: p99 was 16 s with a quarter of the nodes hostile. [lag.md](lag.md#what-review-found) has the worst of that, and its mending.
- `reshape.json` and `harsh-churn.json` were late on 8 cores before this work, and have not been run on so few since.
- A section that is overloaded only as a destination drops retries, but cannot slow its senders.
- A wide retry still sends its bodies over every pair of nodes in two sections, up to 121 times a hop.
