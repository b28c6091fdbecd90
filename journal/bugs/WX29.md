# WX29. Between its receipt and its entry in the key log, a key was listed under no state

State: fixed.

**Found by.** An independent test of the commands and the gateway, on real processes.

**How it showed.** It had left `state=pending`, and was not yet in `state=delivered`.

**Cause.** The index has the journal's state, and the answer the state that may be told.

**Fix.** A query for pending keys also takes the delivered ones that wait for the log.

**Test.** `TestAKeyIsListedAsPendingUntilTheLogHasItsReceipt`.

**Cost.** A run's first such query reads all delivered records once.
