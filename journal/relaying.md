# Relaying, and what to do when it fails

**Decision.** A message's first attempt took one near node at each hop, and its retries took 3, 6 and then 11.
**Replaced** by [the new message path](message-path.md). Parcels go from leader to leader, receipts come straight back, and a retry is an offer straight to the destination. Only questions about keys are still retried by more nodes at each hop.

## The problem

A message crosses up to 15 sections, and so does its receipt. Two quorum rounds already take up to 440 ms of the 750 ms allowed
on the three sites of `steady.json`. If each hop went to a random member, at 103 ms a round trip on average, 13 hops would add
1.3 s. And with a third of each section silent, one such path in 200 would arrive (both calculated).

Relays promise nothing, and keep nothing on disk. The outbox sends again until it has a receipt. So the first attempt can be as
cheap as possible, and only retries need be robust.

## The first attempt: by round trip and track record

A node pings members of each neighbour, four times a second, until it has two near ones there, and then stops. A packet goes to the cheapest, and of equals to the first in seat order. So a
path stays within one site, and the simulator shows each further section adding 10 ms to the median, which is one round trip there:
from 316 ms within a section to 407 ms across ten, at 20,000 nodes.

Pings are not enough, because a silent node answers them. A next hop that has had a packet for 1.5 s and brought nothing back gets a strike, which counts as
that much distance. The loss may have been anywhere further on, so one that has served before is forgiven two. If a connection breaks,
what was waiting on it goes another way at once.

## Retries: wider, with a shared draw

Retries go to 3, 6 and then 11 members at each hop. With a third silent, 13 hops are survived 3 times in 5 at width 3, and 49 times in 50 at width 6, and 11 is over a
third of any section (calculated). If each relay drew its own, the copies would soon fill every section. So all the relays of a hop draw
the same members, from a salt in the packet, and a hop costs the square of the width, however long the path. From the fifth attempt, half the hops take
any neighbour that is closer, to get round a stalled section.

Each of these was added when something went wrong:

| What went wrong | What was done |
|---|---|
| One liar on the way back filled a relay's allowance of answers with junk, and no message crossed 13 sections in 30 s. | **Guarded answers** (5e8e5e3). At widths 6 and 11 an answer must be signed by a member of a key that a trail confirms, and each member gets one. See [attackers.md](attackers.md). |
| A client gave up on its node before that had reached a guarded width. | A bad answer to a question about keys widens at once (207be33). |
| Every member that got a copy of a retry ran a round of its own, which was most of the retry's cost. | **Copies take turns** (8c1d42c), in the order of the draw, and stand down once they see others propose. One other is enough at first, and later it takes three, since the first may be keeping the receipt to itself. |
| Under overload slowness looked like loss, and widening made it worse for good. | The throttle (525bfa1). See [overload.md](overload.md). |

**Lanes** were there from the start. In a partition every waiting stream would retry at every width, so an outage would cost in proportion to its backlog.
Once a stream has tried every width, its destination's lane closes. The streams for it wait while one at a time scouts, and the first receipt lets them all go.
They have since come to close sooner, and on [whole regions](lag.md#a-partitions-surge).

## Receipts: back along the path, or directly?

Section-to-section relaying is the base. We built two shortcuts on it, for first attempts only, and removed each in the next commit.

- **Direct return** (440780a). A packet names its origin, and the inbox answers there. The relays still get an empty answer, or they could keep no track record.
  A receipt with links still retraces the path, since relays gather its trail.
- **A direct route for busy pairs** (f19e71f). After two answers from one section within a minute, a node sends straight to the member that answered. It keeps at most one such
  route for each bit of its prefix, and a retry closes it.

They were measured with `lanternet-lab sim measure`, on the protocol as of 545a79d, with one seed and the spans given in [proofs.md](proofs.md). A first contact costs two more round trips, for TCP and TLS.
"Faults" are one crash in each section, a tenth of all members silent, and keys renewed every 4 minutes.

| Nodes | | p50 ms | p99 ms | Frames | Handshakes | Peers: median, most |
|---|---|---|---|---|---|---|
| 400 | **retrace** | 336 | 486 | 105.9 | 0.05 | 77, 133 |
| | direct return | 336 | 598 | 108.3 | 0.14 | 83, 139 |
| | direct route | 326 | 486 | 107.2 | 0.13 | 80, 138 |
| 3,000 | **retrace** | 375 | 518 | 109.2 | 0.08 | 111, 199 |
| | direct return | 351 | 511 | 109.7 | 0.44 | 122, 260 |
| | direct route | 345 | 517 | 105.9 | 0.12 | 113, 201 |
| 400, faults | **retrace** | 466 | 2,713 | 128.2 | 0.62 | 96, 161 |
| | direct return | 406 | 1,792 | 127.0 | 0.54 | 99, 163 |
| | direct route | 456 | 3,619 | 127.2 | 0.78 | 103, 177 |
| 3,000, faults | **retrace** | 466 | 4,306 | 120.0 | 1.96 | 129, 223 |
| | direct return | 456 | 2,340 | 120.8 | 2.24 | 132, 264 |
| | direct route | 465 | 2,906 | 118.3 | 2.07 | 129, 223 |

Frames and handshakes are for each message.

## The choice

**Receipts retrace the path, and there are no shortcuts**, so a report has none to mention.

- Neither moved p99 at 3,000 nodes by more than 7 ms. The slowest messages are those with both quorums far away, and relays are near, so there is little to save.
  Direct return's 598 ms at 400 nodes, and all the figures with faults, swing more between runs than between designs: each run met other crashes and handovers.
- Direct return took 24 ms off the median. It also made nearly six times as many handshakes, and the busiest node had 61 more peers after only 50 s. A connection stays open for 5 minutes,
  so a hot section would hold one for every node that had written to it in that time. Connections may grow only with the logarithm of the network.
- The direct route came closest: 30 ms off the median and 3% fewer frames, for 60% more handshakes. But the workload flatters it, since it sends 40% of each section's messages to
  one opposite section. And its limit is on the sender's side only. In 50 s that showed as just two more peers, but a popular section would come to be dialled from the whole network.
- Both have a node dial an endpoint on a stranger's word.

Handshakes did not make a direct return slower than retracing: the path has stayed within one site, so its two ends are near each other too.

## Mended later

With a tenth of each section silent, and one crash in each, p99 was 2.7 s at 400 nodes, which is over five times the healthy figure.
A lost packet costs a whole timeout, and a node that sends a quarter of a message a second learns slowly whom to avoid. Relays now
chase a late packet hop by hop: see [silence.md](silence.md).
