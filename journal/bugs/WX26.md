# WX26. After a loss of state, a gateway denied a reply that was taken while its key log was full

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** `GET …/reply` gave 204, and not 410.

**Cause.** A full log wrote no marks. This is a case of [WA54](WA54.md).

**Fix.** A full log writes marks with its first four writers, whose shares make about one more mailbox. The other 252 are left to receipts and deletions. Holding the acknowledgement back instead would have let a full log stop all reading.

**Test.** `TestAFullLogStillMarksAnAnswer`.

**Cost.** A full log can grow further.
