# LO33. A running gateway lets receipts become void after an anchor is removed with `--overlap 0s`

State: fixed.

**Found by.** An independent test of the fixes of stamps, on real processes.

**How it showed.** A gateway sent between the drafting and the publishing of that revision, and ran on. A receipt that was fetched after its key had expired was invalid for good. One that was fetched in time was mended.

**Cause.** The fix of [LO28](LO28.md) mends a void stamp only when `Stamp` is called. The gateway calls it for a receipt that has none, and when one is fetched.

**Fix.** The journal notes the revision by which its receipts were judged. At any other revision it queues them all, and those that are void get a new stamp. A gateway asks for revisions every five minutes, since an idle one would never hear of them.
If the key has expired by then, the gateway has the receipt [renewed](GS1.md), within that bug's limits.

**Test.** `TestOpenBugs/LO33` runs [its script](../../internal/livetest/openbugs/scripts/lo33.py). `TestAGatewayMendsReceiptsThatHaveNoGoodStamp` has an idle gateway, and a killed one.

**Cost.** Each revision makes a gateway read all its receipts once. An idle identity makes one call in five minutes.
