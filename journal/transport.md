# Transport, and the node's loop

**Decision.** Nodes talk over TCP with TLS. Each runs one loop on one processor, and makes its system calls without telling Go's scheduler, which saves about 40% of a lone round's CPU. This holds.

## The problem

At the target load a node wakes for one frame, and sleeps again. The design's probes had found that such a lone
round costs up to six times a saturated one, and had chosen TCP with TLS at 4.4 ms of CPU a round, over libp2p at 8.5
and QUIC at 16 (quoted). What was left was to make waking cheap, and to keep any peer from costing much.

## Where the time went

In a profile of `BenchmarkRound`, the disk's sync was 20% and the machine's own turn 2%. **Go's monitor thread was
17%**, with more in the futexes around it. Any ordinary system call wakes that thread. It then polls every 20 µs, and
if the call lasts, hands the processor to yet another thread. A busy server pays this once, and ours paid for every frame.

`internal/daemon/rawio` makes the calls without telling the scheduler. Sockets never block, so for them that is free of risk.
It is all or nothing: one ordinary call on the path wakes the monitor anyway. From the table in [storage.md](storage.md),
in milliseconds of CPU a round:

| Raw calls | None | Disk only | Sockets only | Both |
|---|---|---|---|---|
| Median of three | 10.4 | 10.6 | 9.5 | **6.2** |

With two processors instead of one, the same round took 10.9, 10.5 and 8.5 ms, against 7.9, 8.2 and 6.9. So a node
runs on one, unless `GOMAXPROCS` says otherwise.

We had meant to run each turn on the goroutine that read its frame, to save a hand-off. That was not built. On one
processor a hand-off wakes no thread, and a loop of its own lets every reader that woke add to one turn.

In a profile of 104 whole nodes at the target load, the protocol was 33% of the CPU, the log 12%, writing to peers 9%,
reading from them 7%, and Go's scheduler and monitor 21%. Part of that last is the lab's, which wakes a node once more
for each frame that it delays. Most of the monitor's wakings there came from the applications' sockets, so those are
now raw too. Together with a keener collector, that took two ten-second samples from 56.8 and 53.0 ms a message to
53.1 and 51.0, in one pair of simultaneous runs: within the noise.

## Timers

A trace of one node showed two wakings for nearly every timer. Go rounds a sleep down to whole milliseconds, wakes early, and sleeps
for one more. Its monitor thread may wake too. The node's alarm, and the lab's for delayed frames, are now timers of the kernel (`rawio.Alarm`).
Side by side on 110 nodes that took a message from 36.5 ms to 34.9. Most of those timers are the lab's, so a real network gains less.

## What gained nothing

Each was one run beside its control, unless said.

| | With | Without |
|---|---|---|
| Profile-guided optimisation, from 55 nodes' profiles: ms a message | 38.3 | 36.9 |
| 2 ms of timer slack, to quieten the monitor thread: 56 nodes on one core | 35.6 | 35.2 |
| The same, in an overloaded hot section | 10.9 | 11.0 |
| P-256 for the key exchange: ms for both ends of a connection, three runs | 0.78, 0.77, 0.81 | 0.82, 0.86, 0.71 |

Handshakes are half of a cold start, but at 0.4 ms an end, 350 of them take a node 0.14 s (calculated). Resumption was not tried: a cold start has
nothing to resume. Nor was sparing the second read that finds a socket empty, which is under 1% of a profile, or anything about bare acknowledgements.

Applications' connections had TCP's keep-alive every 15 s from both ends, which is Go's default. The client's own pings do that work, so now only the node asks, after five minutes.

## Decisions

Only the chosen side of these was built.

- **Send writes to the socket itself.** TLS cannot survive a write that stops halfway, so under it lies a buffer that
  always takes the bytes. The sender then tries the socket once. Only a peer that is behind gets a goroutine.
- **Queues hold shared plaintext**, and at most 96 KiB is encrypted ahead. Otherwise 8 MiB for 24 peers would be 192.
  Each peer has a floor of its own, so slow ones cannot use up the room of the rest.
- **Large frames borrow from one budget as their bytes arrive.** Reserving the announced size would let two headers
  block everyone. When it is short, readers wait, the oldest may overdraw, and whoever has dawdled for 2 s is cut off.
  So a stranger can delay frames over 16 KiB by that long, for as long as it keeps sending megabytes.
- **A full house evicts rather than refuses**: the oldest unfinished handshake, or the connection that this node has
  least written to. Refusing would let a few idle sockets lock a node's section out.
- **The version and the network are in the certificate.** The dialler learns just what differs, with no extra round trip.

## Black holes

Nothing is sent to keep a connection alive, so only the kernel can notice a dead path, and by default it retries
ever more seldom. `TestBlackHole` drops every packet with a socket filter
(`go test ./internal/daemon/transport -run BlackHole -v -outage 130s`):

| Outage | Traffic resumed after |
|---|---|
| 130 s, by default | 84 s, and the loss was never reported |
| 130 s, with `TCP_USER_TIMEOUT` of 10 s and dials of 4 s | 0.5 s |
| 300 s, the same, three runs | 0.7, 0.7 and 1.0 s |

The first control, at 300 s without the timeout, also resumed in 0.6 s, and nearly convinced us that the option did
nothing. Five minutes is when the other end closes an idle connection, and the filter let its packets out.
