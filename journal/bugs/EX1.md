# EX1. An inbox signs a receipt for a message of which it holds a rival

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A message was accepted before an outage. One member then [planted](EX3.md) a rival of it under the expired key. After the revival the sender's section got a receipt for the true message and dropped it, though no inbox held it.

**Cause.** A member signed for any certified position below its inbox's head, since only one chain is ever certified.

**Fix.** It does so only if it no longer knows the hash at that number, because the recipient has acknowledged it.

**Test.** `TestAMemberSignsNoReceiptForTheRivalOfWhatItHolds`, and the first check of `TestAHandoverPlantsNoMailUnderAnExpiredKey`, in `internal/protocol/core`.

**Cost.** None.
