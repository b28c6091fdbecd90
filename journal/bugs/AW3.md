# AW3. A receipt file still needs a whole chain if its section has merged since the receipt

State: open. It is what is left of TR11.

**How it showed.** After a merge, the file holds the links of the other half back to the first key.

**Cause.** A merged key is worked out from both halves, and `Prove` gives a half only with all that led to it. A member fetches at most 32,768 links of another section.

**Fix.** Not yet tried. `Prove` would have to give the other half's key without its chain.

**Test.** `TestAReceiptFileDoesNotGrowWithTheNetworksAge`.

**Known issue.** In a network over three years old, no receipt file can be made if the recipient's section merges between the receipt and the file. The same goes for evidence of a fork that lies that far back. The mail is not affected.
