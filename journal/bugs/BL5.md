# BL5. A node that moved counted one captured section as two witnesses

State: fixed. It got round the fix of [K48](K48.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** A captured section vouched for a false successor of an expired key, and the verifier rightly wanted a second trail. Its node then got a new address, as one that joins again does. Shown the same vouch again, it accepted the false key.

**Cause.** A region is the widest prefix that does not hold the verifier, so from the new address the same section lay in another. The first trail was still kept under the old one.

**Fix.** A verifier forgets its trails when its address changes. A client's never does.

**Test.** `TestOneSectionIsNotTwoWitnessesToANodeThatMoves`.

**Cost.** None.
