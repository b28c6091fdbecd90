# TR4. `verify` passed a receipt that retired anchors had forged

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A backdated file exited with 0 for six hours after the retirement, even with the new network file.

**Cause.** The checkpoint was judged at the file's own date, and only the key's expiry was compared with the clock.

**Fix.** In both clients a receipt expires with its key or with the revision of the checkpoint that confirms it, whichever ends sooner.

**Test.** `TestVerifyFailsOnAReceiptThatRetiredAnchorsHaveBackdated`, and "a receipt file is no proof once its anchors are retired".

**Cost.** An honest file from before a retirement looks the same, so it too exits with 9 from then on.
