# LO12. After rival revisions, `stamp` made good receipts invalid

State: fixed.

**Found by.** An independent test of trust.

**How it showed.** Two renewals were signed with one number, and cured as the manual says. For holders of one, files that were made or sealed under the other got exit 5 for good.

**Cause.** A checkpoint under an unknown revision confirmed nothing, a seal that no held revision listed was an error, and anchors always gave the earliest revision's seal.

**Fix.** Checkpoints count as in [LO11](LO11.md). If a file carries a properly signed rival, an unknown seal is ignored, and `stamp` replaces it. Anchors prefer the seal of a revision without a known rival, and then the latest.

Letting the rival's seal count was rejected. Offline keys that were replaced years ago can still sign a rival of their own successor, and could so seal any forgery.

**Test.** `TestAReceiptStaysProofThroughAnyHistory`, in `internal/protocol/stamp`, checks every file after each step of random histories of slow renewals, rivals, changes of anchors and lost stores. `testdata/vectors/stamps.json` has the cases, and that forgery.

**Cost.** A file that only the rival has sealed needs its seal fetched again, for the other side. Rivals with different anchors are [LO29](LO29.md).
