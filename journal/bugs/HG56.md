# HG56. A section of anchors holds a receipt that it cannot prove to its sender

State: fixed.

**Found by.** An independent test of the fix of [HO2](HO2.md), on real processes, in 2 of 2 runs.

**How it showed.** All members of the sender's section were anchors, and held a receipt under a distant section's new key. That section then went down. `send --resume` ran to its timeout, and exited with 8.

**Cause.** An anchor took that key's link without a trail, but its client needed one, which only the way to the stopped section could give.

**Fix.** Anchors now get trails too ([HO20](HO20.md)). A member that has none gives its client a checkpoint instead ([HG54](HG54.md)).

**Test.** `TestAnAnchorThatNoTrailReachesKeepsTrackOfASection`.

**Cost.** None beyond theirs.
