# HG74. A power cut in a handover stops a section for as long as no neighbour has a quorum

State: open.

**Found by.** A seed of the simulator, which has failed since 5714dedf.

**How it showed.** All ten members lost power for a quarter of a second, just after they had sealed their key. Three of the nine members of the only neighbour were paused. Accepted mail within the whole section had not arrived 30 s later.

**Cause.** A section that has restarted makes no key until a neighbour's quorum knows no later one ([KN7](KN7.md)), and a sealed key signs no mail. Before 5714dedf that wait ended after five minutes, at the risk of a fork.

**Fix.** None has been built. Taking the word of fewer neighbours would pass this seed. But those may be the ones that missed the later key, so a restore could fork again. What is left to try is a way to take back a seal that no decision can have followed.

**Test.** `TestMailIsInTimeThoughPowerFailsInAHandoverBesideAStoppedNeighbour` is expected to fail. It stands for seed 211 of `--plain`, which goes back into `TestSeeds` with the fix.
