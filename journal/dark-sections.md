# What a partition costs

**Decision.** A search for a section's members belongs to the destination, and only the coordinator's goes on through silence. Another member asks once in its turn, and widens one question.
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
With several it sends one of width 6, which a hostile third can block by luck, and widens the rest if that succeeds. Before, its budget paid for two whole searches, and then for one in 26 s.

## Not built

- **One packet for all who ask the same.** Relays would merge them. But with nine dark sections that allows more wide packets than the budgets did, and anyone could predict the packet.
- **Widening by lot, and sharing the census.** With ten honest holders, a saving of six times misses the 30 s about once in five (calculated).
- **The widest question in every turn.** That costs about what the old searches did. It is still what one dead section costs each source that has mail for it.
- **Relays that search for themselves,** as DNS resolvers do. That would bound the cost by relays and dark sections alone, and is the next thing to try.
