# LO66. A gateway never renewed a receipt whose stamp ended after its key had expired

State: fixed.

**Found by.** An independent check of the fixes of stamps, on real processes.

**How it showed.** A gateway sent after `network stamps --save`, and the revision was published after that receipt's key had expired. The gateway served the receipt with 200, and `verify` exited with 9.

**Cause.** The gateway took a receipt for whole if it was too late for another stamp. It also judged its receipts only when a revision came, and not when that revision's overlap ended.

**Fix.** Such a receipt is renewed, once the members have denied it a seal. The former one is kept, and is served if its seal comes after all. Receipts are judged again at the end of an overlap.

**Test.** `TestAGatewayRenewsOnlyTheReceiptsThatNoRevisionSeals`. The end of an overlap, and a seal that comes late, have no test.

**Cost.** After a change of anchors a gateway fetches the seals of all its receipts. A renewed one takes twice the disk. The limit of [GS1](GS1.md) applies.
