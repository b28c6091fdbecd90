# PA14. A voter that has missed a receipt does not catch up, and accepted mail is late

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** In 3 of 12 cases an accepted message arrived 39 to 43 s after the heal.

**Cause.** The coordinator helped the voter with a receipt under a key that had retired. The voter said that it was behind, and waited for its next sync.

**Fix.** It starts a sync at once.

**Test.** `TestAVoterThatMissedAReceiptWhoseKeyHasRetiredCatchesUpAtOnce`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Nothing was found.
