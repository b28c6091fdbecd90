# A silent third

**Decision.** When an answer was late, relays and clients asked a cheap question to find the silent node, and did not wait for a timeout.
**Replaced** by [the new message path](message-path.md). Relays no longer chase packets, and clients no longer ask other members whether they hold a message: the source offers it straight to the destination, and a slow member says to wait.

Runs of real processes here had 5 cores of a busy machine, and each was made once.

## The problem

With just under a third of every section silent, p99 should settle within three times the healthy 0.52 to 0.55 s. It took 40 s to get there, and
longer in other runs. Rounds were not the cause: a quorum then needs the farthest site, which costs 0.2 s. The time went in three places.

- **A client waited 1 s for each silent member in turn**, and longer each time. Most senders of `speed-silent.json` write seldom, so nearly every
  one has to find that out for itself, however long the silence has lasted.
- **A lost packet cost the origin's whole time-out**, and then a retry to three members a hop, which fails at times too.
- **Relays learned slowly.** A missing answer does not say which hop lost it, so a next hop that had ever served was forgiven twice, at 1.5 s each.

All three have one root. A time-out cannot tell a node that ignores you from a network that is slow, so it must be long, and what follows it is dear.

## Options

Only the last was built; the others were rejected by argument.

| Option | |
|---|---|
| Shorter time-outs | Each mistake costs a wide retry or a second coordinator, and mistakes come when the network is busiest. |
| Every hop acknowledges every packet | It finds the hop at once, but healthy traffic pays a packet a hop. |
| Time-outs graded by distance, so that the last honest relay acts first | Needs no word from anyone, but each hop must allow for a whole round more than the next: 3 s on a long path (calculated). |
| A stricter ping | It would beat our own attacker and no other. |
| **When something is late, ask a question that costs next to nothing** | Chosen, for relays and for clients. |

**Relays chase** (`internal/protocol/relay/chase.go`). When an answer takes half as long again as usual, the origin asks its next hop whether it has the packet,
and each relay passes the question on. One that hears nothing within two measured round trips sends the packet another way, still chased. After one such
find a node asks each of its other hops once, without waiting. If instead the question reaches the destination, the parcel is only slow, and its retry waits 3 s more.

**Clients inquire** (`internal/protocol/clientcore/send_inquiry.go`). When an acceptance is late, the client asks a few near members whether they have heard of the message. If one has,
it waits longer than it used to. If none has, it goes to the best of those that answered, which cannot be silent, however many before it were.

## Measured

`speed-silent.json`: p99 in seconds, by the time since the silence began.

| | 0 s | 10 s | 20 s | 30 s | 40 s | 50 s | CPU ms a message |
|---|---|---|---|---|---|---|---|
| Before (638556d) | 5.6 | 3.8 | 2.8 | 2.5 | 1.6 | 1.5 | 43.6 |
| Chasing and inquiring (ae163b5) | 3.3 | 1.5 | 1.4 | 1.4 | 1.3 | 1.3 | 38.4 |
| With the work on congestion too (4331d03) | 3.0 | 1.5 | 1.5 | 1.4 | 1.3 | 1.3 | 37.5 |

`sim measure --nodes 1500 --warm 10s --span 20s`, whose paths cross up to 6 sections. Its applications are not the client library, and start at a member that works.

| | Silent | p99 ms, first 10 s | p99 ms, next 20 s | Frames | Retries | Chases |
|---|---|---|---|---|---|---|
| Before | none | 518 | 508 | 108.5 | 0 | |
| Chasing | none | 517 | 508 | 108.7 | 0 | 0.013 |
| Before | 32% | 6,278 | 2,532 | 113.2 | 0.118 | |
| Chasing | 32% | 1,595 | 1,079 | 104.7 | 0.001 | 0.49 |
| Later, with other changes to rounds and relays | none | 592 | 557 | 93.9 | 0 | 0.002 |
| The same | 32% | 1,582 | 716 | 93.0 | 0 | 0.07 |

The last three are for each message. So healthy traffic is not quite free: one message in 600 has a hop chased, for two or three small frames.
`TestSilentMembersSoonCostLittleOnALongPath` holds the target on a path of 8 sections of 10. Without chasing it fails, at 2 s against 0.5.

## The longest path

At full size (`-long`) that test has 13 sections of 25, and the first 8 seats of each are silent, which is what relays try first. It takes the slowest of 20 messages,
sent from 10 s after the onset, and allows three times the healthy 0.6 to 0.7 s. With the silent drawn at random it had taken 1.4 to 1.7 s. With the first seats it failed.

| Change | Slowest in s, seeds 1 to 4 | Seed 5 |
|---|---|---|
| None (quoted; other runs) | 2.4 to 7.3 | |
| 1. Try 11 nodes, not 5, and let a sighting clear what a hop owes (quoted) | 2.7, 3.5, 3.9, 10.2 | |
| 2. And shuffle the order once two have gone mute | 1.5, 2.3, 3.1, 4.3 | 5.7 |
| 1 and 2, and keep to hops that have been heard | 1.2, 2.2, 3.1, 2.8 | 1.9 |
| 1 and 2, and let a pong cut the wait short | 0.9, 0.6, 1.7, 0.7 | 1.2 |
| **All four** | **0.6, 0.7, 0.6, 1.0** | **0.7** |

Seeds 6 to 10, which had no part in the choice, gave 0.6 to 0.8 s.

A trace of every hop after change 2 showed where the time went. Each relay learns alone, one node after another. A silent stranger cost it 640 to 760 ms, and a
measured node mostly 70 to 350 ms, more with each try. So the first parcels took up to 10 s, and were still on their way when the measuring began. And the learning did not end:
when a sender changed member, or a relay left a hop that worked for one a few milliseconds nearer, the parcel met relays that knew nothing yet. One such took 4.3 s, with 16 detours.

**A pong cuts the wait short.** A stranger's 600 ms is a guess at its distance, and need not be one. When a relay questions a stranger, or any node after the first, a ping
follows in the same frame. A node that answers the ping has had the question too, so it gets only 40 ms more, and twice the lag. A slow network delays the pong as much as the
sighting, which a shorter time-out could not say. Nothing is sent for a packet that is not chased. This is not the stricter ping rejected above: a pong earns no trust.

**Relays keep to what works.** For ten minutes after a hop has gone mute, a node that has not been heard from counts as 40 ms further off. That is less than
the step to another site, and less than what a busy hop costs. Alone it does not pass. With the pong it took the worst of five seeds from 1.7 to 1.0 s.
Sending a detour to several nodes at once was rejected by argument, since it would multiply packets on a network that is only slow.

The last two changes together, in `sim measure --nodes 1500 --warm 10s --span 20s`, one run each:

| | Silent | p99 ms, first 10 s | p99 ms, next 20 s | p99.9 ms | Frames | Detours |
|---|---|---|---|---|---|---|
| Before | none | 628 | 554 | 674 | 90.2 | 0 |
| After | none | 611 | 550 | 610 | 89.9 | 0 |
| Before | 32% | 1,721 | 659 | 2,272 | 84.1 | 0.012 |
| After | 32% | 1,748 | 609 | 1,447 | 83.5 | 0.011 |

So the first 10 s are no better. On slow networks with nobody silent (8 sections of 10, 40 s, two seeds) they added no traffic to speak of. In thousands of frames, before and after:
139 and 138 against 139 and 135 with up to 400 ms each way; 89 and 86 against 87 and 86 with half the frames up to 150 ms late; 106 and 113 against 108 and 107 with up to 1 s.
Those runs drew different loads, of 448 to 548 messages, so they would show only a large effect.

## What failed

- **Chasing fed an overload.** The first version allowed for the latest delays of the hops, and forgot them within a few answers. On a busy machine most answers are
  still prompt, so it made 12,023 detours for 8,301 messages. It now remembers the worst delay for some seconds. See [overload.md](overload.md).
- **A liar could use the 3 s.** With a quarter of all nodes black holes that swore to every packet's arrival, p99 on real processes stayed at 5.1 to 5.9 s.
  A node that has waited in vain now believes no such word for five minutes, unless its own section is congested. That is not shown to help:
  the one run since was on 3 busy cores, where p99 was 4.2 to 4.8 s until the nodes felt congested, and then 16 s.
- **An inquiry waited for all its answers**, silent members' included, and by then the client had sometimes left a member of whose work it had long heard.
- **A stranger could have honest relays taken for mute.** It handed over a packet with one hop left, and chased it. Each next relay dropped it unconfirmed, and
  was passed over for 30 s. Review found it, and such a packet is no longer sent on (`TestAPacketOnItsLastHopCostsNoRelayItsPlace`).
  Dropping wide ones too, as we first did, let a spoilt copy stop the real one.

## Left

- **The first 10 s miss the target.** A message may then pay for the client's discovery, the relays', and that of two coordinators, each of which
  loses 0.3 to 1 s in the first round for which it counts on silent signers.
- **A pong helps only against nodes that answer pings.** One that answers none is never measured, so it is tried late, but then costs the whole 640 ms.
  The long path has been run only in the simulator.
- **One slow receipt is remembered for long.** After the silence began a sender's parcels counted as late only after 4.8 s, and a trace still showed 4.6 s at 25 s.
- **A message whose member falls silent just after accepting it** waits for a resend or a takeover. That took 6 s, and once 20 s, probably because its section felt congested.
- **A relay that confirms a packet and drops it** still costs a retry. Chasing beats nodes that hang, and not nodes that lie.
- **Readers are slow to leave a silent member**: p99 to reading was 17 s, before and after.
- **A wide retry still sends its bodies over every pair of nodes.** It has become rare, not cheap.
- **One slow or lying hop can put off a relay's detours** by 4 s, since the worst delay counts, and 32 strangers can fill the list of those that a relay answers for one packet. Wide retries go by neither.
