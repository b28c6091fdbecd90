# LO58. An anchor whose key was replaced on the same node lost the stamps since the draft

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** `network stamps` exited with 7 for the whole overlap. A receipt then got exit 9 for good, though the store had never left.

**Cause.** Only the old anchor's key could close the log, and a node holds one such key.

**Fix.** The old anchor's node key may close it too. That signature only says whose log it is. The proof rests on the new anchors' stamp.

Random histories then showed that such a sole anchor never stamped again if it lost its disk within the overlap. Each member kept a mirror for either key, and the two undid each other's reports. A node now has one mirror.

**Test.** `TestAnAnchorClosesItsLogThoughItsKeyIsReplaced` and `TestAStampLastsThroughAnyMixOfProcedures`, in `internal/protocol/stamp`.

**Cost.** From the publishing until its restart with the new key, a sole anchor's log has no mirror.
