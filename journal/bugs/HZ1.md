# HZ1. A merge could wait for ever for the sibling's horizon

State: fixed.

**Found by.** The simulator, in seeds 120 and 12066.

**How it showed.** The absorbing section stayed sealed, and its leaders logged "a node of the tree is not in the store".

**Cause.** A mirror fetches only the nodes whose keys overlap its ranges. A lookup of a horizon that is absent could lead to another node, since it ignored the digits that a branch skips.

**Fix.** A lookup ends at a branch whose keys cannot include its own, so it reads only what a walk for that key has fetched. Reading the horizon by a walk came first, and cured only that one caller.

**Test.** `TestAWalkForOneKeyFetchesAllThatIsNeededToLookItUp`. Seed 120 fails at 61f5ecc9, and passes there with this fix alone.
