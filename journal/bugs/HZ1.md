# HZ1. A merge could wait for ever for the sibling's horizon

State: fixed.

**Found by.** The simulator, in seeds 120 and 12066.

**How it showed.** The absorbing section stayed sealed, and its leaders logged "a node of the tree is not in the store".

**Cause.** A mirror fetches only the nodes whose keys overlap its ranges. A lookup of a horizon that is absent could lead to another node.

**Fix.** The horizon is read by the same walk that has fetched it.

**Test.** `TestSeeds/12066`.
