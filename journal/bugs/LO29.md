# LO29. A receipt of anchors that only a rival revision names is invalid for the other side

State: open.

**Found by.** Reading, while [LO12](LO12.md) was fixed.

**How it showed.** Two revisions have one number and different anchors, and the cure keeps those of the first. A file that the second one's anchors confirmed stays proof for holders of the second. For holders of the first it is invalid, before the cure and after.

**Cause.** The cure names its predecessor only by number. So a verifier cannot tell the mistaken rival from one that stolen offline keys have signed.

**Fix.** None yet. The cure would have to list the rival's ID, which changes the network file's format. Accepting any properly signed rival lets retired offline keys forge receipts.

**Test.** `TestAReceiptOutlastsARivalThatNamedOtherAnchors`, in `internal/protocol/stamp`.
