# The choice of hops

**Decision.** A parcel takes the nearest hop among the neighbours that leave as many bits to correct. It still crosses the sections. Questions about keys keep the fixed order.

## A model first

4,096 sections of 25 on the twelve regions of `world.json`, with no CPU or batches, and no connection yet between the two ends. These are p99, in ms.

| Sections on the path | 3 | 7 | 13 |
|---|---|---|---|
| The first bit first | 834 | 965 | 1,112 |
| **The nearest leader among the ways** | 839 | 871 | 917 |
| The nearest member of the next section | 832 | 871 | 889 |
| The nearest leader, and the certificate by the relays too | 679 | 707 | 765 |
| The first bit first, with four times the weight on landmarks | 718 | 799 | 846 |

Nearest members would all need connections and round trips to every neighbour, and would share no frames. Heavier landmarks let one badly placed leader draw the rest, and this was one lucky seed.

## The simulator

Each figure is one run, at p99 once the leaders had settled.

| | Before | After |
|---|---|---|
| `regions.json`: 252 sections, up to 9 on the path, and one stranger kept, so that most pairs need a handshake | 959 ms | 903 ms |
| Its paths of 9 alone | 968 ms | 885 ms |
| `lopsided.json --lopsided 12`: one path of 13, whose ends stay connected | 619 ms | 613 ms |

The files are in `speed/sections`. At 72519589 the first row was 912 ms, and three more seeds of the last were 755 to 868 ms. Paths grew by under 1%.
**Paths of 13 between strangers were not simulated,** since that takes 120,000 nodes. The model adds about 30 ms to those of 9.

## The handshake between the two ends stays

The certificate and the receipt could go by the relays. At 2,000 sections that trades a handshake for about 2.5 more frames, and saves about 1 ms a message (calculated).
But the greeting says which links the destination lacks, so every pair that has not met since a handover would still need it. It was not built. [Datagrams](direct.md) lost before.

## Real processes

`bench workloads/long-path.json --lopsided 14 --seats 7` ran once at c9079fd6, on four cores of a busy machine, with three emulated sites and ten messages a second.
A path of 15 full sections takes 2,332 nodes, which did not fit. So that run has small sections, and a second has full ones on a shorter path.

| Sections on the path | Seats | Nodes | Messages | p50, p99 after the first 30 s (ms) | The emulated network's share of the usual wait | Verdict |
|---|---|---|---|---|---|---|
| 15 | 7 | 742 | 482 | 903, 1,358 | 79% | Pass |
| 10 | 22 | 1,012 | 482 | 903, 2,002 | 75% | Pass |

Both miss the aim of 800 ms. Their usual wait had about 680 ms of emulated delay, where the stand-in's has 350. We guess that with so little traffic the leaders had not yet gathered at one site, and did not check that.
Neither run had faults. The stand-in on 260 machines has paths of up to 10 full sections, at full load.
