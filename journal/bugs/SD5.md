# SD5. A section that had restarted whole could wait five minutes for answers that it already had

State: fixed.

**Found by.** The simulator, in seed 1100030 at 26663702 and 58f455bb.

**How it showed.** A section lost power with a handover under way. Thirty seconds after the restart it still signed no mail, and its members logged that they waited for a neighbouring section to answer. That wait ends by itself after five minutes.

**Cause.** The neighbour had meanwhile shrunk from 26 members to 20, of whom 17 answered. That was no quorum of the key that the askers knew, which takes 18, but was one of the key that they learned next, which takes 14.
`KeyCheck` counted the answers only when one arrived, and asked again only those who had not answered.

**Fix.** It also counts each time that it would ask again.

**Test.** `TestWholeRestart/NeighbourHasShrunk`, which needs no hostile member.
