# HA1. One member crashes all the others with one node of a tree

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Of 25 processes, one of them patched, the other 24 had died within 2 s, of an index out of range.

**Cause.** A branch at the last digit of a key could say that a child had nine records. The walk then split a record at a depth beyond the key.

**Fix.** The decoder refuses a count other than 1 below the last digit.

**Test.** `TestAFalseCountAtTheBottomOfATreeCrashesNoMember`.

**Cost.** None.

**Attacked.** `FuzzWalk` was run for 20 s more, and the walk was read. Nothing was found.
