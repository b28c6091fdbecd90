# TR11. No receipt file could be made for another section past 32,768 links

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** In a network with 33,000 links, no page of the chain came.

**Cause.** A file held the chain from the first key, and a member fetches only so much of another section's.

**Fix.** A dossier starts at the key that signed, and a checkpoint must name that key or one that descends from it. Both clients write and read that.

**Test.** `TestAReceiptFileDoesNotGrowWithTheNetworksAge`, `TestAReceiptFileTakesNoLinksFromBeforeItsKey`, `TestADossierNeedsOnlyTheNetworkFile`, and "a receipt file may start at its own key, which the anchors must confirm".

**Cost.** The file's format has changed. Most of the anchors together can now forge a file without an expired quorum, which the assumptions give to an attacker anyway. For a section that has merged between the receipt and the file, see AW3.

**Attacked.** Files were made for every key of random histories of splits and merges, and all verified. A key of a rival branch is refused even with the real keys beside it.
