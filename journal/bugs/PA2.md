# PA2. One member closes the entrance for a healthy destination, with a certificate for another branch

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** In ten minutes none of three calls for a healthy section was accepted.

**Cause.** A member offered its own branch of a forked stream under a certificate for the rival. That never got a receipt, and kept the circuit breaker open.

**Fix.** A certificate is used only if its position is on the outbox's chain.

**Test.** `TestACertificateForAnotherBranchOpensNoBreaker`, and the random attacker `TestWellSignedSchemesLeaveNothingStuck`.

**Cost.** One lookup for each offer.

**Attacked.** The random attacker played 80 seeds in place of 12, and found nothing.
