# Datagrams beside the connection

**Decision.** Busy pairs of nodes sent small frames as UDP datagrams beside their connection, to save TCP's acknowledgements.
**These were removed**, once they had been [measured on whole nodes](direct.md#datagrams-beside-busy-connections). The code is at f90c198.

## The problem

On the stand-in's machines, packets cost about as much as the nodes that sent them. Half of those packets carry nothing: two members write to each other a few times a second, and TCP waits only 40 ms
for a reply to ride on before it acknowledges by itself. No socket option makes it wait longer.

A small program sent 900 frames of 300 bytes a second between 25 machines of one core, through their tunnels. This is how busy the median machine was, from outside, in one run each:

| | In bursts of 2 | In bursts of 12 |
|---|---|---|
| TCP | 46% | 36% |
| UDP | 29% | 23% |

On six machines, frames of 3,000 bytes cost no more than small ones. So it is packets and wakings that count.

## The options

Only the last was built.

| | |
|---|---|
| QUIC | It too acknowledges within 25 ms, and a round cost four times as much when it was [first measured](transport.md). |
| One connection for each pair of machines | It helps only the stand-in, and among a thousand machines no two frames would share it. |
| Bare UDP for proposals and votes, which are repeated anyway | Releases ride on those frames, and each one lost would be a takeover. And the protocol would have to mark its frames. |
| **Reliable datagrams, with acknowledgements that wait** | Nothing above the transport changes. |

`internal/flow` leaves all that is hard to the TLS connection beside it. Its key comes from that session. A frame goes as a datagram only if it fits one of the connection's segments, the
pair has been talking steadily, a knock has been answered, and fewer than 16 are unacknowledged. One that is missing is sent again on the connection, under its own number, so it arrives once, and the flow then rests for 30 s.
So a firewall costs one knock each 30 s, and a lossy path gets TCP and its congestion control.

In its tests a busy pair needs at most 1.02 packets a frame, and a one-way flow 1.25. On a real machine of the stand-in about 300 frames a second went this way. **The gain on whole nodes was not measured apart**, since it came
with [hubs](hubs.md). From the table it should be about 6% of a core there (calculated).

## What it costs

- **The stand-in flatters it.** Its links carry packets of 60,000 bytes, so nearly all proposals fit. At 1,500 bytes it is mostly votes and receipts.
- The last datagram of a burst, if it is lost, waits up to 3 s, where TCP would resend within a few hundred milliseconds. It has not been tried on a lossy network.
- A stranger can fill the one UDP socket, and so delay frames by up to 5 s in every 35.
- A node that is bound to a second address of its machine gets none, since datagrams go to where its connections come from. That includes the lab's runs on one machine, which therefore test only the fallback.
- Frames can now overtake each other, which the protocol always allowed and the simulator always did.
