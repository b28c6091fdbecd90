# ME8. A stranger keeps a neighbour's new key from a section for 46 s

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** It named a made-up key with a prefix of 32 bits, and told each member to widen its question, one bit at a time.

**Cause.** Each widening restarted the timer, and real searches waited behind it.

**Fix.** Widening has the same time limit as paging.

**Test.** `TestAStrangerCannotKeepTheSearchForAKeyToItself`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Widening and paging share one limit, counted from the same moment.
