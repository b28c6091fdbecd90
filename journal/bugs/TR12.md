# TR12. Good receipts were refused after a jump of the clock

State: gone.

**Found by.** The review of 273faac.

**How it showed.** After a clock had been five and a half hours fast, a key that was 41 minutes old "has retired".

**Cause.** A client's time never went back, unless its own key had expired.

**Fix.** None was needed now. Both clients have the anchors sign the time, with a nonce, whenever any key that they need has expired by a time that is ahead of the machine's. A bare checkpoint still does not do, since it can be replayed.

**Test.** `TestAClientTakesGoodKeysOnceAJumpOfItsClockIsUndone`, and `TestAClientWhoseClockWasNearlyALifetimeAheadTakesReceipts`.

**Cost.** It needs the anchors to be up.
