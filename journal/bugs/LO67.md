# LO67. After a revision, a gateway's new receipts waited behind all its old ones

State: fixed.

**Found by.** An independent check of the fixes of stamps, on real processes.

**How it showed.** A gateway with 90,000 receipts was stopped just after a plain renewal of the network file. That took over 50 s, and left its newest receipts unstamped. One was no proof after its key had expired.

**Cause.** The fix of [LO33](LO33.md) put every record into the queue for stamps at once. A stop worked through that queue without a look at its deadline.

**Fix.** A review keeps its place among the records, and only fills up each batch. A stop ends at its deadline.

**Test.** `TestAReviewCoversAllReceiptsAndHoldsUpNoNewOne`.

**Cost.** A stop during a review takes its whole 15 s.
