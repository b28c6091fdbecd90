# HO20. A former anchor, or one that was down for a handover, takes a false link from a superseded key

State: fixed. It was what was left of [HO2](HO2.md).

**Found by.** An independent test of the fixes of forks, on real processes, in 2 of 4 runs.

**How it showed.** Former members of a distant section signed another successor of their unexpired key. An anchor that had been down for the real handover, and was back for 20 s, accepted it. So did a node that a revision had removed as an anchor.
The fork was reported, and no other node was misled.

**Cause.** Any holder of `anchor.key` followed every section on certificates alone. That rested on its being told of each handover, but only the latest revision's anchors were told, once, and without an answer. A short partition had the same effect as a restart.

**Fix.** No node takes a distant link on sight any more: an anchor needs a trail like any other. A section announces its key to each distant anchor, once a tick, until the anchor has that on its disk.

An anchor behind stopped sections gets no trail, and would lose track of a healthy one. So an anchor of the latest revision takes a branch from live keys after two minutes, if it has seen no rival. In that time the real section's announcement brings the real link straight from a member.
That wait is at most half the renewal interval. At first it was not, and where keys changed faster the anchors were always one behind, so no checkpoint was ever made (`TestOperatorsFollowTheManual/OffForANight`).
To fetch all keys after a start was not built, since it does nothing for a partition.

What is left is outside the first assumption: former members mislead an anchor that they can reach for two minutes in which their section cannot, by either way.

**Test.** `TestAnAnchorThatMissedAHandoverTakesNoFalseLink` has anchors that were down, cut off and removed, with and without trails. `TestAnAnchorThatNoTrailReachesKeepsTrackOfASection` and `TestARivalOfAnyLinkOpposesABranch` are for the wait.

**Cost.** Each anchor routes one question for each distant handover, about two a second at the target's size. A checkpoint for a key that is under ten seconds old waits for that round trip. While no trail reaches the anchors, it waits for two and a half minutes.
