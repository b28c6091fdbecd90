# HO1. One founder signs as a quorum

State: fixed.

**Found by.** An independent test of what the system trusts, on real processes.

**How it showed.** The last of four founders gave `x·G − B − C` as its key, where B and C were two others' keys. Alone, it then made receipts of three. Twenty senders of twenty were told that their mail was delivered, and none of it was. `verify` passed a receipt for an invented message.

**Cause.** Attestations and vouches were checked under the plain sum of the signers' keys. That needs a proof of possession for each key, and founders gave none. The other ways into a roster are sound: a joiner and a merging sibling's node sign a Join, also in aae01a19, a move cannot change the key, and a refounding adds nobody.

**Fix.** Signers that include a founder use MuSig2, in every network, whenever it was founded. What earlier programs signed counts in a node only as expired evidence does. In a receipt file it needs a stamp from before the upgrade, or the founders' proofs, which `stamp` fetches. See [the decision](../founders-sums.md).

**Test.** `TestNoFounderSignsForOthers`, whose vectors TypeScript checks too, and `TestAForgedFoundersSumReleasesNoMail`. `TestMailUnderFoundersSumsOutlastsTheUpgrade` cuts the power after each step of a delivery, and upgrades. `TestMailAcceptedOnAFoundersSumArrivesAfterTheUpgrade` and `TestWhatEachReleaseStoredOpensWhole` cover the rest of what is stored.

**Cost.** Wire format 3 and receipt file 4. The first check of each set of signers with a founder costs MuSig2's price, about 250 µs in place of 40 for 21 signers. An old receipt file without a stamp is unproven until it is stamped, which needs the founders who signed it to be up. A forgery that was stamped before the upgrade still verifies: nothing tells it from an honest file.
