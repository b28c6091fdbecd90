# A silent third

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

**Relays chase** (`internal/relay/chase.go`). When an answer takes half as long again as usual, the origin asks its next hop whether it has the packet,
and each relay passes the question on. One that hears nothing within two measured round trips sends the packet another way, still chased. After one such
find a node asks each of its other hops once, without waiting. If instead the question reaches the destination, the parcel is only slow, and its retry waits 3 s more.

**Clients inquire** (`client/inquiry.go`). When an acceptance is late, the client asks a few near members whether they have heard of the message. If one has,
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
- **On a path of 13 sections it matters where the silent sit.** With 8 of 25 drawn at random, the slowest of 20 messages, sent from 10 s on, took 1.4, 1.4 and 1.7 s in three seeds,
  against 0.6 to 0.7 s healthy. With the first 8 seats of every section silent, which is what relays try first, one direction stayed at 2.4 to 5.3 s, and once 7.3 s. A relay gives up after five nodes,
  and the one before it then turns to another, which must learn afresh. Trying eleven, and keeping a hop that has confirmed, settled at 0.6 s after two or three more messages in two seeds. That is not merged.
- **A message whose member falls silent just after accepting it** waits for a resend or a takeover. That took 6 s, and once 20 s, probably because its section felt congested.
- **A relay that confirms a packet and drops it** still costs a retry. Chasing beats nodes that hang, and not nodes that lie.
- **Readers are slow to leave a silent member**: p99 to reading was 17 s, before and after.
- **A wide retry still sends its bodies over every pair of nodes.** It has become rare, not cheap.
- **One slow or lying hop can put off a relay's detours** by 4 s, since the worst delay counts, and 32 strangers can fill the list of those that a relay answers for one packet. Wide retries go by neither.
