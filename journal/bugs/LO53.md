# LO53. A change of anchors that was published after the old file had expired voided receipts

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** The draft was from the file's last days, and was published within its overlap. Receipts from after the draft got exit 9 for good.

**Cause.** The old anchors' stamps ended with their revision, whatever overlap the next one gave. So no log could be closed in time.

**Fix.** In both verifiers, a superseded revision's stamps count for the whole overlap. The offline keys have signed that time, and a renewal would have extended the same stamps by a year. Checkpoints still end at the expiry.

Refusing such a draft was rejected, since it would take a second round of signing.

**Test.** `TestAChangeOfAnchorsMayArriveAfterTheFileHasExpired`, in `internal/protocol/stamp`, and TypeScript's `stamp.test.ts`.

**Cost.** Earlier builds' `verify` takes such a file for expired.
