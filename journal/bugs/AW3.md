# AW3. A receipt file still needed a whole chain if its section had merged since the receipt

State: fixed. It was left by TR11.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** After a merge, the file held the links of the other half back to the first key. So in a network over three years old there could be no file, for a receipt or for the evidence of a fork.

**Cause.** A merged key is worked out from both halves, and `Prove` gives a half only with all that led to it. A member fetches at most 32,768 links of another section.

**Fix.** Both clients ask within the signing key's prefix, so a member says that there was a merge instead of sending that chain. They then find the other half's key with `History`, and the file starts there too. That key proves nothing: the checkpoint must still name one that descends from the key that signed.

**Test.** `TestAReceiptFileDoesNotGrowWithTheNetworksAge`, `TestEveryReceiptHasAFileWhateverBecameOfItsSection`, and with real nodes "mail arrives once and in order while members die, and the sections merge and split" in TypeScript.

**Cost.** A few more calls after a merge. A file's pages may now have bases.

**Attacked.** By reading only: a false base makes no forgery pass in the Go client, since the way back from the checkpoint's key follows digests that name each parent. `TestADossierNeedsOnlyTheNetworkFile` has that case.
