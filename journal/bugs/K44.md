# K44. Four planted bugs are not caught

State: gone.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** `make mutants` failed on 4 of 504.

**Cause.** Two tests no longer reached the rule that they guarded, one patch did not compile, and one bug was caught by another check than the one named.

**Fix.** The tests and the patches have been mended, and one bug may be caught by either of two checks.

**Test.** `TestATakeoverSharesNoRoundWithAClientsMail`, `TestASourceCannotHaveItsEvidenceSweptBeforeItsBodiesCome` and `TestASourceCannotHaveACertificateSweptBeforeItsBodiesCome`.

**Cost.** None.
