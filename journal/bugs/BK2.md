# BK2. Mail that a root lacks never comes back if its holder has a later message too

State: fixed. Also [BK6](BK6.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** As in [OD2](OD2.md), but the holder also had the stream's next message, which had no receipt yet. The mail with receipts never came back, the stream was stuck behind the gap, and an evicted holder never joined again.

**Cause.** The source was asked to certify the holder's last position, and did so only for one that had had its receipt.

**Fix.** It certifies any position that its outbox holds or has held. Any one of its members could get that certificate from a round of its own.

**Test.** `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt`, in `internal/protocol/core`.

**Cost.** Somebody who knows a waiting message's hash can have it certified.
