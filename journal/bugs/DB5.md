# DB5. Forged mail that is disowned during a sync comes back as certified

State: fixed.

**Found by.** The developer who was attacking [EX3](EX3.md)'s fix, with faults drawn at random (one seed in 40 of `TestGenuineMailOutlastsItsQuarantine`).

**How it showed.** One member had planted mail under an expired key, and the root had it as hearsay. The source disowned it, and yet three members of seven then held it as certified. After the next handover all did, and the true messages were gone.

**Cause.** A copy takes without evidence a mark that the ledger had when the copy began, even as hearsay. If the member dropped the mail meanwhile, the copy put it back, and without the flag. The forger can time that, by holding back its answer.

**Fix.** The rule is applied where the ledger changes: a sync that only mends moves no box to a mark that is in doubt at that moment. That replaces an earlier exception for the root's hearsay.

**Test.** `TestMailThatIsDisownedDuringASyncDoesNotComeBackAsCertified`, in `internal/protocol/core`.

**Cost.** One more look at the evidence for each box that a sync advances.
