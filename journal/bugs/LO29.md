# LO29. A receipt of anchors that only a rival revision names is invalid for the other side

State: fixed.

**Found by.** Reading, while [LO12](LO12.md) was fixed.

**How it showed.** Two revisions have one number and different anchors, and the cure keeps those of the first. A file that the second one's anchors confirmed stays proof for holders of the second. For holders of the first it is invalid, before the cure and after.

**Cause.** The cure names its predecessor only by number. So a verifier cannot tell the mistaken rival from one that stolen offline keys have signed.

**Fix.** The manual's cure was wrong for such rivals. It now takes two revisions: one renews the side that is to go, and the next replaces its anchors with those that stay. So both chains come to name both sets of anchors, and their checkpoints and stamps count.

No single revision can do that in today's format, since it would have to list the rival's ID. Accepting any properly signed rival lets retired offline keys forge receipts.

On real processes `network stamps` then exited with 7 for ever. It demanded that each anchor copy the logs which only the other side's revision names. Anchors now leave the logs of a revision with a rival out of those that they offer for comparison.

**Test.** `TestAReceiptOutlastsARivalThatNamedOtherAnchors`, in `internal/protocol/stamp`, and `TestOpenBugs/LO29`, which runs [the cure](../../internal/livetest/openbugs/scripts/lo29.py).

**Cost.** A second round of signing. Until the cure, each side still refuses the other's receipts. If both rivals replaced the same anchors, older receipts can be sealed only for the file of the side that stays, which everyone must then take.
