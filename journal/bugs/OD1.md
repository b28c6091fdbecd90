# OD1. Members that were evicted while they were cut off delete mail that only they hold

State: fixed. It is part of DX1.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A hostile third, one snapshot twelve seconds old and a cut of a minute make a root without a message that has a receipt. Its eight holders are evicted, join elsewhere, and drop it.

**Cause.** An evicted member took its successors to have all that it had.

**Fix.** It offers them its mail, and takes no new place until a quorum has all that is unread (`membership/bequest.go`). If their table has passed the key that certified the mail, as after a merge, they list that key again while it is live.

**Test.** `TestFreshSnapshotsLoseNoMailThatHasAReceipt`, with a hostile third, and `TestAnEvictedMemberKeepsMailThatOnlyItHolds`.

**Cost.** One new message, and a field in `AskEntries`. An evicted member joins again a round trip later, or not while the section has no quorum or no room for its mail.

**Attacked.** Accepted mail in the member's outboxes was passed over, and a member that kept its seat through a split dropped the other half's mail. Both went with [OD2](OD2.md).
