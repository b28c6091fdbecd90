# LO31. An old unstamped receipt whose key has expired can never be checked again

State: fixed. The fix of [HO1](HO1.md) caused it.

**Found by.** An independent test of that fix, on real processes.

**How it showed.** `verify` showed nothing of such a file, did not tell wrong content from right, and said to run `stamp`. That said that it was too late, and asked no founder.

**Cause.** The founders' proofs were fetched only on the way to a stamp, and `verify` stopped at their absence.

**Fix.** Both clients fetch the proofs whatever the key's age. `verify` checks the claim and prints its finding before it exits with 9.

**Test.** `TestFoundersAreAskedForAReceiptThatHasExpired`.

**Cost.** None.
