# KN8. A client whose clock and connections an attacker holds takes forged receipts

State: open.

**Found by.** A review of the limits against the first promise. [TU1](TU1.md) had been closed as a limit, with no fix.

**How it showed.** A client came back after a month, with its clock set to the hour at which it had left. It took a receipt from the holders of a key that had long expired. That is outside the assumption that clocks are within five minutes.

**Cause.** By its clock the saved key is live, so it asks no anchor. A clock that is held still under a running client does the same.

**Fix.** TU1 shows that none is possible for a client that starts again, while mail must flow without the anchors. A running client could count by the monotonic clock. That is not built, and has no test of its own.

**Test.** `TestAClientWhoseClockIsSetBackToItsLastRunTakesNoReceipt`, in `client`, is expected to fail.
