# WA10. A second copy answered 429 for a key that had been delivered

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** The copy had a file on its way to the same recipient, and said that nothing was sent.

**Cause.** Only a refusal for a full log came after a reading of the log.

**Fix.** Every refusal does.

**Test.** `TestNoKeyIsCalledRefusedWithoutAReadingOfTheLog`, in `internal/gateway`.

**Cost.** A gateway that is cut off gives no answer where it gave 429.
