# HX9. A stranger can make any Go reader report missed mail, by using a key and its negative

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** A reader that had had every letter exited with 1: "3 messages went without coming here".

**Cause.** A stream of unlocks was counted under its signer's key with one bit inverted, which is another key that the signer has.

**Fix.** Readers and members count by [a writer](../writers.md).

**Cost.** A client moves its records of gaps to their writers as it opens.

**Test.** `TestUnlocksHideNoLettersOfTheNegativeKey` and `TestGapsThatWereSavedByKeyGoToItsGrants`.
