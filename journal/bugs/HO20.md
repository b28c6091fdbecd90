# HO20. A former anchor, or one that was down for a handover, takes a false link from a superseded key

State: open. It is what is left of [HO2](HO2.md).

**Found by.** An independent test of the fixes of forks, on real processes, in 2 of 4 runs.

**How it showed.** Former members of a distant section signed another successor of their unexpired key. An anchor that had been down for the real handover, and was back for 20 s, accepted it. So did a node that a revision had removed as an anchor.
The fork was reported, and no other node was misled.

**Cause.** This is from reading the code. Any holder of `anchor.key` follows every section on certificates alone. `tellAnchors` tells only the latest revision's anchors of a new key, and only once.

**Fix.** None has been tried. One idea: follow all sections only while listed as an anchor, and fetch every section's key after a start.

**Test.** `TestAnAnchorThatMissedAHandoverTakesNoFalseLink`, in `internal/protocol/core`, is expected to fail. The former anchor has no test.
