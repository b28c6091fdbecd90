# LO32. One founder that is down for a while loses unstamped receipts for good

State: fixed. The fix of [HO1](HO1.md) caused it.

**Found by.** An independent test of that fix, on real processes.

**How it showed.** A receipt had no stamp at the upgrade, and a founder that had signed it was down until its key expired. The receipt was never stamped.

**Cause.** No stamp was asked for until every founder had given its proof, though the stamp does not cover the proofs.

**Fix.** Both clients stamp such a receipt without its proofs, and keep those that have come. The rest are fetched at any later `stamp`. The new stamp excuses no proof.

**Test.** `TestAFoundersSumIsStampedThoughItsFoundersAreAway`.

**Cost.** None. A receipt that had no stamp at the upgrade still stays unproven if a founder that signed it never answers again.
