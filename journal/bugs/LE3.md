# LE3. A flood of false links keeps a section from being revived

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** After an outage, the holder of a neighbour's expired key sent 1,100 false links to each member. The operator's checkpoint then revived nobody.

**Cause.** The agreed renewal was kept only among the candidates, from which the flood pushed it.

**Fix.** The status derives the renewal from the link that the member holds, and the member offers that link to its verifier again when a checkpoint comes.

**Test.** `TestFalseLinksOfAnotherSectionDoNotKeepASectionFromBeingRevived`, in the simulator.

**Cost.** None.

**Attacked.** Only read, and no attack was run. The renewal is taken from a held link only if that is the one that was decided.
