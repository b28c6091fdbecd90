# RC3. The pings of Go clients that waited could keep a section full for good

State: fixed. What is left is [RC1](RC1.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** In the simulator, 950 messages of 300 senders piled up in a partition. With 0.15 of a core for the 50 nodes, none arrived in the ten minutes after the healing. The clients made 460,000 pings in the first 470 s of the run. Without them all arrived.

**Cause.** Since [AW4](AW4.md) a client pings ten members every 3 s for as long as it waits. A ping that was late also counted as a death, and so brought on further calls.

**Fix.** A member has one ping at a time, and ten times what its last answer took, both to answer and to rest. Once a stream has waited 30 s the members take turns, so that each is pinged every 24 s, and all at once if one falls silent.
With 0.4 of a core the slowest message of that run takes 189 s, of which 170 are the partition, where it took 225. With 0.15 about half have arrived after five minutes.

**Test.** `TestAClientThatWaitsLongPingsRarely`, which finds 791 pings in four minutes without the fix. `TestABacklogOfAnySizeArrivesWithin30SecondsOfAHeal` demands that the backlog drains with 0.25 of a core.

**Cost.** A client that has waited long notices a power loss later, by 6 s on average and by up to 14: [RC4](RC4.md).

**Tries that failed.** The turns alone, since late pings kept setting off the others. The rest after a slow answer alone did less, since a follower answers a ping soon even on a full machine.

**Attacked.** With 6,000 senders on real processes, the turns were not enough: clients still made 3,000 pings a second, since a follower answers soon even on a full machine. That is [CP1](CP1.md).
