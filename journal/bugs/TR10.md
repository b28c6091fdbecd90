# TR10. Forks of expired keys make a node's status unreadable for good

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** After 1,060 forks the status had 9 MB, and no client reads more than 8. `lanternet checkpoint` needs it.

**Cause.** Every status carried all the evidence, which is never pruned.

**Fix.** A status carries the forks of the 64 youngest keys, so old ones cannot hide a new one.

**Test.** `TestForksOfManyExpiredKeysDoNotBreakANodesStatus`.

**Cost.** The count of forks that a node shows stops at 64.
