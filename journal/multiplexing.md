# One connection for all of a client's calls

**Decision.** The Go client upgrades one HTTP/1.1 connection to each node that it uses, and sends all its calls over it as frames. Plain Connect calls stay for `curl`, browsers and operators' tools.
A node that has no room for another call stops reading. It still holds. [api.md](../docs/api.md#one-connection-for-all-calls) specifies it, and the code is `internal/daemon/api/mux` and `internal/daemon/api/multiplex.go`.

It takes 16.5 packets for a message where there were 38.7, and a fifth less of the client's CPU. **It saves a node no CPU that we can measure**, and we had hoped for 6 packets.

## The problem

A profile found that the API sent as many packets as the sections did. Each call was an HTTP/2 stream, whose headers, events and trailers were flushed one by one.
A client also holds a connection to each member that it has measured, and pinged them all every 30 s.

## The options

Only the last was built, so the others have reasons and no numbers.

| Option | |
|---|---|
| A bidirectional Connect stream | It keeps HTTP/2's goroutines and window updates. And the guard charges an HTTP/2 stream for every byte until it ends, so it would have to follow windows too. |
| WebSocket | It passes more proxies, and browsers have it. But it is a second framing with pings of its own to charge for, and the usual library writes a client's message 4 KiB at a time. |
| A preface of our own on the API's port | It passes no proxy. |
| **An upgrade to our own frames** | Chosen. A proxy must pass upgrades on, and a CDN that passes only WebSocket will not do. |

**An upgrade costs a round trip**, just when a client turns to a new member. So the first frames travel as the request's body. Frames after the request would do too, but a proxy may drop them.

**A slow reader** must not hold up the calls beside it. A frame for each answer taken would add a packet to each letter, so a call has a window of 1 MiB, which most never fill.

**No room.** A refusal invites the next call at once, and not reading costs nothing. But a connection that is not read cannot be seen to close, and its cancellations wait too. So the node closes it after 30 s.

**No fallback to plain calls.** It would be a second mode that nothing exercises, and would link Connect into every application.

## Measured

Half of `steady.json`: 200 nodes, 50 messages a second for 100 s, 1,000 senders and recipients, no churn. Three runs of each commit, in turn, on eight cores of a machine that also ran a fit on nine others. Medians, with ranges.

| For a message | Before (efb1981) | After (d0f2d6d) |
|---|---|---|
| Packets between clients and nodes | 38.7 (38.6 to 38.8) | 16.5 (16.5 to 16.5) |
| CPU of the applications and the lab, ms | 5.55 (5.36 to 6.07) | 4.44 (4.41 to 4.46) |
| CPU of all nodes, ms | 34.6 (33.7 to 37.8) | 34.4 (34.0 to 34.5) |
| p99, ms | 517 (512 to 549) | 512 (502 to 555) |
| A node's price of a call, by that fit, µs | 192 (139 to 527) | 81 (59 to 132) |

The fit was of the first 90 s of `fit.json`, with the disks in memory. The simulator's prices of a call were scaled by the last row, and by the second.

**The guess of 6 packets forgot two things.** A message comes with 3.0 calls and 4.5 answers, since readers acknowledge and clients refresh and ping. And across 80 ms nearly every packet gets a bare
acknowledgement, which doubles those 7.5. What is left to save is calls, which is the client's policy. Three calls were also never more than 3% of the nodes' CPU.

## Under siege

One run of each, with the nodes' directories in memory. Each cell is in peace and then under attack. Nothing was lost, nobody was turned away, and no median rose by over a third.

| Attack | Plain: p99, ms | MiB | Multiplexed: p99, ms | MiB |
|---|---|---|---|---|
| idle-reads | 15, 195 | 40, 68 | 11, 50 | 40, 52 |
| questions `--everyone` | 12, 147 | 40, 43 | 13, 62 | 40, 43 |
| mux-false-acks | | | 17, 143 | 40, 44 |
| mux-deaf | | | 14, 157 | 40, 65 |
| mux-churn | | | 12, 25 | 40, 43 |
| mux-large | | | 19, 37 | 40, 48 |

**All but the last miss the aim that p99 at most doubles**, as [most plain attacks do](quotas.md#measured) with so fast a disk. On a real disk, whose syncs set the p99 of peace, all six held, with the questions put to one member.

The slow messages came in bunches that ended together, up to 245 ms late, on nodes with CPU to spare. We blamed collections of garbage, but those took 5 to 15 ms. The likely cause is that a little lag made rounds
wait sixteen times as long for a batch. With the rebuilt message path, which has no such rule, one run each of 4 members gave 17 and 35 ms for mux-deaf (186 under attack before), 16 and 46 for via-reads, and 15 and 22 for mux-false-acks. The first two still miss.

## What failed

The first test of responses that nobody takes could not fail: its connections were closed for other reasons. A planted bug showed that.
