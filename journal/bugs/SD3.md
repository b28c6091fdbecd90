# SD3. Three drawn seeds missed a deadline or repeated a link, and were not traced

State: gone. The two plain seeds were never traced, and no build is known that draws them. The third is [K43](K43.md).

**Found by.** The simulator, on builds shortly before f5a9cfc6 that had its ranks for each flight.

**How it showed.** Plain seed 3871 left a section sealed 31 s after the last outage. Plain seed 2552 never came to rest. Turmoil seed 30 broke the fifth promise between nodes, as [K43](K43.md) does.

**Cause.** Not found. The two plain seeds pass on later builds, where they draw other runs.

**Fix.** None of its own. At 09533c09, the commit that brought those ranks, both plain seeds pass, and the turmoil seed repeats its link.

Seeds 900001 to 903000 were then run at de02cb6d, and plain seeds 910001 to 911000 after the fixes of SD1, OC1 and DN1. Each failure was traced. None was a section that stayed sealed, and none lost mail.

| Seeds | Cause |
|---|---|
| 900642, 900889, 901592, 902840 | [SD1](SD1.md) |
| 900194 | [HG84](HG84.md) |
| 901019, 901943 | Most of a section restarted while it was cut off from its neighbours, and so waited for one of them, as in [HG74](HG74.md). |
| 900457 | [K43](K43.md) |
| Plain 910611 | A key that lives 120 s expired during the handover after a long outage: [K26](K26.md). |

A section is known to stay sealed for long by [BJ6](BJ6.md) and [SD2](SD2.md), which have their tests.

**Test.** `TestSeeds` still runs both plain seeds.
