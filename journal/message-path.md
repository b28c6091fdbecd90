# The second message path

**Decision.** A parcel is relayed once, from leader to leader, while its outbox round runs. The destination greets the source, and the certificate and the receipt go direct.
The only retry is an offer straight to one member of the destination. This holds today. [docs/peer-protocol.md](../docs/peer-protocol.md) specifies it,
[leaders.md](leaders.md) says who coordinates, and [flow-control.md](flow-control.md) what is let in. Since then "accepted" has come to take a receipt or a second round ([PA3](bugs/PA3.md)), and offers go to the members that face their sender ([PR8](bugs/PR8.md)).

## The problem

The first path had grown by one mechanism for each failed run, until it had seven layers of retry and nine signals of congestion. It still collapsed when full, and the large runs needed
a flag that switched to a second protocol. We replaced it in one step, and kept the ledger, the rounds' votes and joint signatures, and the way that keys are proved.

| Removed | What took its place |
|---|---|
| Parcels sent again by 3, 6 and 11 nodes at each hop, which is up to 1,463 packets with bodies | An offer, which is one small frame to one member of the destination |
| Chases, sightings, detours, strikes, pardons and surveys at the relays | A hop confirms a packet now and then, and names its leader. [One kind of detour](detours.md) has come back. |
| Lanes, scouts, reports of stuck errands, and guesses at dark regions | A circuit breaker for each prefix, at the entrance |
| The throttle, the intake, and rations of takeovers | One window at the leader, and turns by the clock |
| Turns and echoes among the members of a destination | They pass an offer to their leader, and ask for it themselves only later |
| `--linger`, hubs, and a linger that grew with lateness | A batch waits for as long as its messages have slack, and longer by the lag |
| A second try at a joint signature, and giving a round up | A longer wait for the last signers, stored votes, and no new round while one is overdue |
| A gauge of round trips, with probes that hurried it | How long frames [waited for the CPU](waiting.md) |
| The client's inquiries, hubs and growing gaps | A member says "wait", and the client has a window |

## Relaying during the outbox round, or after it

We built both. The second is commit 73e3e88, which the next commit removes. There the certificate travels in the parcel, so there is no greeting, and the receipt still goes direct.
These are simulated runs of 60 s across 14 sections.

| Once settled, p50 and p99 (ms) | During the round | After it |
|---|---|---|
| The three sites of `steady.json` | about 810 and 1,010 | 895 and 1,090 |
| The twelve regions of `world.json` | 890 and 1,075 | 995 and 1,147 |

CPU was the same. Relaying after the round is simpler, since it has no greetings, but costs 70 to 100 ms on long paths, and time comes first.

## Retries

The design gives the k-th timeout to the k-th member of the source, which offers the parcel to the k-th of the destination. That assumes that every member knows at once of each receipt.
Real members hear of it with the next frame, up to 3 s later, and to tell them sooner costs 24 frames a message. So the coordinator alone retries at first, at each timeout, to one member after another.
The others begin after 5 s, two in each timeout, by the clock and not by the parcel's age. Then all of a section's overdue mail is offered by the same member at the same moment, and shares a round and a connection.

An offer needs the destination's endpoints. The design keeps those of every section, which is 20 MB a node at the target, and a poll by every member at each refresh.
We look them up when a parcel is first overdue, and keep 512. The lookup is a question about a key, so it still goes wide when black holes are in the way. It is paid for from a credit that answers refill.
**That is why cold paths behind black holes cost more CPU than the design promises.** Filling the cache in the background is the next thing to try.

## A hot section

One coordinator sends every message to 24 members, so its core and its line are the limit. A leader whose section records more than 1,000 messages a second now shares the incoming parcels
with the members nearest to it, by stream. Only certified mail counts towards that rate, so junk cannot scatter the rounds. In the simulator, with a core for each of 400 nodes, a section
recorded 10,000 messages a second from 13 others at a median of 670 ms. Its p99 was 13 s, so the target of 1 s is missed. We have not found out which sources fell behind, or why.

## Where the real system disagreed with the models

- **The models have no cold start.** All the handshakes and pings of a new network come at once, and were an overload by themselves.
- **A timeout that stops growing at 6 s was not enough.** When every member walks every chain, a turn waits seconds, and fixed timeouts made the lookups go wide: 130 MB of repeated answers in every 5 s, and no mail.
  Every timeout on the path and in lookups now grows with the lag, without the cap, and a busy node has almost no credit for wide packets. The same run is late, but drains.
- **Three times the round trip to nine in ten members is too long a budget on twelve regions.** There the batching, and not the distance, set p99. Counting one of the rounds at what it takes
  gave 802 ms in place of 877 on `world.json`, for 26.7 ms of CPU in place of 24.2. We took the time.
- **A parcel's token is known to whoever it is passed to.** A hostile leader at the destination used up the greetings that the source would answer, and so stopped all mail to its section.
  [path-attacks.md](path-attacks.md) has that and the other holes that attack found.
- **More frames made evidence of a fork travel faster,** and showed that a test of merging had passed only by winning a race. See [merging.md](merging.md).

## Not built

- Classes of priority for a node's input. A turn takes all that has come, and background work only holds back while the section is busy.
- A message's hash does not cover its signature yet, so the inbox still checks that again. It is about 3% of the CPU.
- Offers to the destination's first three members when the certificate beats the greeting. They would need endpoints that a node does not have, so a lost parcel costs a timeout.
