# HG74. A section that restarts while no neighbour has a quorum can stop until one has, or until a rescue

State: open.

**Found by.** Seeds 211 of `--plain` and 901019 of the simulator. The fix of [KN7](KN7.md), 5714dedf, caused it.

**How it showed.** In the first, all ten members lost power for a quarter of a second, just after they had sealed their key. Three of the nine members of the only neighbour were paused. Accepted mail within the section had not arrived 30 s later.
In the second, a section was cut off from its neighbours and from one of its 30 members, and 24 restarted. An independent test met that on real processes, with 24 of 25 back after a power cut, where 626e01b6 goes on.
Seed 211 of the full draw came to meet it too. Four of the only neighbour's nine members were dead, and all ten lost power when they had asked to close their key and none had sealed it. Each may have sealed and forgotten that, so `VoteCheck` stops mail until the next key. At c2308029 that seed struck other nodes, and since readers take statements it kills none of the neighbour's.

Seed 95003 of `--register` met it once [that deadline was narrowed](../register.md#the-simulators-deadline). All nodes lost power while one section was in a handover, and only that section returned.

**Cause.** A section that has mostly restarted decides on no key, and needs every member, until a neighbour's quorum knows no later key. So it stops at once if its key is sealed or a member is away, and otherwise when its key expires.

**Fix.** In part. A handover that was decided before the restart now ends, since a decision has only one link. `status` and `rescue` report the other waits, and [an order ends them](HG72.md).

**Why the rest stays.** Take two runs. In one, all members lose power. In the other, from the same moment, they make a key that only some of the neighbour's members learn. Those fall silent, and the section is restored to that moment.
Every node that answers has the same disk in both. So a section that makes a key in the first forks in the second. Likewise one that goes on without a member denies the receipts that only this member holds. Nobody has yet tried to beat that argument.

| Tried | Result |
|---|---|
| Take the word of a neighbour's majority | Built. The power cut passed, and `TestARestoredSectionTakesTheWordOfNoFewerThanANeighboursQuorum` forked its key. |
| Take the anchors' word too, or pass if the outage was short | On paper. The second run can have the anchors cut off, and be as short. |
| Take the seal back, and serve under the old key | On paper. It escapes the argument, but helps only if every member is there. A member cannot do it alone, since its disk may have forgotten a vote. All would have to commit to it in two phases, and each `Ready`, `Report` and ballot would need an epoch. Otherwise liars could close the key on the old reports, without the later mail. |

**Test.** `TestMailIsInTimeThoughPowerFailsInAHandoverBesideAStoppedNeighbour`, which replaces seed 211 of `--plain`, `TestMailIsInTimeThoughPowerFailsJustBeforeASealBesideAStoppedNeighbour`, which replaces that of the full draw, `TestASectionThatRestartsBesideADeadMemberAndDeadNeighboursServes` and `TestASectionThatRestartsBesideDeadNeighboursMakesKeys` are expected to fail. `TestADecidedHandoverEndsWithoutANeighbour` is for the fix, and `TestTheSeedInWhichPowerFailsBesideAStoppedNeighbourIsOnlyLate` demands all else of seed 211.
