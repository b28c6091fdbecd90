# What a partition costs

**Decision.** A search for a section's members belongs to the destination, and only the coordinator's goes on through silence. Another member asks once in its turn, and then sends wide questions that cost about as much as one of the widest.
[The protocol](../docs/peer-protocol.md#4-a-retry) has the rules.

## The problem

[On 25 machines](stand-in-25.md) a partition cost up to 2,800 ends of handshakes a second. Each member searched for each message, through eight attempts, and relayed an offer for each.
Wide packets drew other nodes for each attempt and hop, and so opened nearly every pair between two neighbours. At the healing all those searches ended together, and every member made its offers.

## Results

The simulator ran 1,250 nodes on 25 machines of the kind `vm2`, with a quarter of the addresses cut off for 20 s. Each figure is one run. The pairs are before and after.

| 100 messages a second, this change alone | First 10 s of the cut | Next 10 s | 10 s after the healing |
|---|---|---|---|
| Ends of handshakes | 13,900, 11,700 | 32,800, 6,800 | 53,400, 17,100 |
| CPU (s), which is about 43 with no fault | 65, 62 | 108, 59 | 152, 92 |

The slowest receipt came after 22.9 s, where it had taken 26.6. The parts were not measured apart.

At 312 a second (`speed/sections/partition.json`), 7fd22b22 and 72519589 had 15,300 and 5,600 ends, 28,700 and 6,300, and 70,500 and 47,000. The backlog was in after about 10 s, and not 20. Those two builds differ in much else.
**So the healing of a large backlog is still dear.** Members made about five offers for each waiting message, and wide packets still filled a quarter of the frames.

## The 30 s

Each member still has a turn at every kind of mail in each lap. For a lone destination it now sends the widest question after 2.5 s at most, where it took 6.
With several it at first sent one of width 6, and widened the rest if that succeeded. **That broke the 30 s.** A live destination behind a leader that drops narrow packets looks like a dark one, so few holders picked it.
The table has the seconds that its accepted mail took, with a third of both sections hostile, in one run each of `internal/protocol/core`.

| Dark sections | 7fd22b22 | One wide question in a turn | Up to ten |
|---|---|---|---|
| 3 | 11 | 21 | 11 |
| 6 | 11 | 57 | 11 |
| 9 | 11 | 67 | 11 |

So a turn now asks for up to four at width 6, or for ten with all but one at width 3. Those need no leave, or an outage would use up the budget before the healing.
In `partition.json` that costs 3% more CPU during the cut, and 0.4% after it. The slowest receipt after the healing took 13.5 s, and not 12.6.
Silent members can still block width 3 by luck, and all holders draw the same nodes for a minute. The bound of ten was [later removed](bugs/DN1.md).

## Not built

- **One packet for all who ask the same.** Relays would merge them. But with nine dark sections that allows more wide packets than the budgets did, and anyone could predict the packet.
- **Widening by lot, and sharing the census.** With ten honest holders, a saving of six times misses the 30 s about once in five (calculated).
- **The widest question in every turn.** That costs about what the old searches did. It is still what one dead section costs each source that has mail for it.
- **Relays that search for themselves,** as DNS resolvers do. That would bound the cost by relays and dark sections alone, and is the next thing to try.

## A neighbour answers

On 100 real machines a partition of 20 s still cost 28,000 frames of wide questions a second, and 10,000 ends of handshakes. Their price grows with the length of the path.
A dark section's neighbours hold its census, which its key proves. So the last relay now answers, and the members offer their mail straight into the dark.
A hostile relay could always give that answer, so nothing new rests on it.

| One simulated run each: 3,000 nodes, 250 messages a second, an eighth cut off for 20 s | First 10 s | Next 10 s | 10 s after the healing |
|---|---|---|---|
| Frames of wide questions a second, before and after | 3,542, 1,881 | 12,773, 2,536 | 10,641, 4,083 |
| Ends of handshakes a second | 2,298, 1,411 | 3,492, 1,650 | 3,916, 3,516 |

A listing is doubted after 15 s, and an unchanged census does not renew it. So in a longer outage the wide questions return from each member's third turn, at the old rate.
A census that brings no receipt is [now confirmed](bugs/OC1.md) by one question of width 3.
