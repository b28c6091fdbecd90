# A hot section's crew

**Decision.** A hot leader names a crew, the last relay picks a helper by the source's lane, and the source's coordinator judges loss there by order. [The protocol](../docs/peer-protocol.md#a-hot-section) has the rules.
This replaced the leader's sharing by stream. It added three fields, and no kind of message.

Each figure is one run of the simulator, with a core for each node, three sites and payloads of 200 bytes. The runs were cut short with `--until`, so the simulator's own checks of safety ran, but the mailboxes were not read.
**A crew of a crowd has not run on real processes.** That takes a hundred sections, and a core for each member.

## The problem

At 7fd22b22, 252 sections offered one 8,000 messages a second. It delivered 6,830 in the first 10 s and 5,540 in the next, with a p99 of 12.5 s, 1,800 retries and 3,800 ends of handshakes a second.
aae01a19 had delivered 1,710 from 996 sections. Every parcel passed the leader, every helper needed every source, and each retry was a new pair of nodes.

## Results

| Sections | Price of a check | Offered a second | p99 | Retries in 10 s |
|---|---|---|---|---|
| 252 | 86 µs, the usual | 8,000 | 1.10 s | 1 |
| 252 | 45 µs | 12,000 | 0.86 s | 0 |
| 996 | 45 µs | 8,000 | 1.04 s | 14 |
| 996 | 45 µs | 12,000 | 1.17 s | 0 |
| 996, straight from 32 a second | 45 µs | 8,000 | 2.9 s in the first 6 s, and then 1.14 s | 3,400 |

All kept up, for the 10 s that they ran. The first row is without [the choice of ways](long-paths.md). Since next to nothing was late, the gain in the first four is the crew's. Judging by order was not measured by itself.
In the last row the busiest node had 836 connections, sampled every 2 s, and real nodes allow 1,024 each way. From 2,000 sections such a start would probably pass that for a moment, and cost offers.

    lanternet-lab sim speed/sections/crowd.json --prices speed/sections/prices.json --until 36s --memory 25

## The price, and what bounds it now

At 12,000 every member's core is full, because each checks and stores every message. The usual prices charge a signature in a batch like a lone one, which fills the core at 8,000.
`BenchmarkInboxVoter` gives a real member, with the real store and signatures, 77 to 96 µs a message on a crowded machine. It leaves out TLS, syncs and the member's own rounds, and its certificates have at most four signers.
At 45 µs a check the simulator charges about 86 µs for the same work (calculated). 12,000 a second allow 83 µs in all, and the simulator gets there only because runs and shared certificates grow under load.
So **a real core is at its limit at about 10,000 to 12,000**, with nothing to spare.

| Of the real member's time | |
|---|---|
| Batches of signatures: senders', and sources' certificates | 45% |
| Digests and keys for those | 6% |
| Looking up the inbox | 17% |
| Adding to it | 18% |

Senders' signatures are still checked, or a captured source could wedge a reader. One identity cannot read at this rate: in the first run above, 164,000 letters were not read in time.

## Overload

With checks at 200 µs, 252 sections offered 5,000 a second for 10 s, about a third too many, and then 1,000.

| Step, each on top of the last | Receipts a second meanwhile | Ends of handshakes in 20 s | Slowest |
|---|---|---|---|
| The crew as first built | 2,960 | 67,000 | 17.0 s |
| A late `Confirm` ends neither the crew nor a helper's lanes | 2,880 | 56,000 | 15.3 s |
| An offer by the relays takes a lane | 3,150 | 65,000 | 15.5 s |
| Any member records an offer at once, and long turns do not shrink the count of sources | 3,490 | 20,000 | 9.8 s |

The first two were wrong guesses at why the leader still made 200 handshakes a second. The crew had only 15 members, and the others passed every offer to the leader.

## Hostile members, and the 30 s

The prototype let all members go by order, for 8 s, which used up the sum's slack. Here only the coordinator does, and the sum never counted on that one. The turns start at 5 s as before, and a hot member does not wait its 1.5 s.
With an honest coordinator, a hostile helper costs 4 s and one offer. Eleven further offers then reach an honest member, which is 16 s in all (calculated).

- `TestAHostileCrewDelaysNoMailBeyondItsDeadline` turns a third hostile, the whole crew among them. Over five attacks the slowest of 17,600 messages took 2.6 to 4.3 s. The test keeps three.
- `hostile.json` makes 30% of the hot section black holes, at 4,000 a second from 252. Sources had left their lanes after 8 s, and p99 was then 1.0 s.
- In one such run a black hole took the lead, and in another the section changed its key. That is [HT1](bugs/HT1.md).
