# BL4. A dark section on one of the two ways held up other sections' mail for 51 s

State: fixed. It came with the fix of [K48](K48.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** In a tree of seven sections whose keys of distant ones had expired, one section was down and the anchor was up. Mail between two of the others took 51 s. On one trail it took under 15.

**Cause.** With one way blocked a node needs a checkpoint. It asked for that only in its fourth attempt, in a routed question that had to get round the same section. And the two ends of the mail's way do so one after the other.

**Fix.** Once an attempt has brought one trail and no second, the node also asks the anchors itself. The slowest in 100 random trees is now 17 s.

**Test.** `TestADarkSectionOnOneOfTwoWaysDelaysNoMailPastTheDeadline`.

**Cost.** Each anchor makes a signature for each node whose second trail is late, in each attempt.
