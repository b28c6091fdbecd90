# BG1. A full outbox behind an expired receipt lets a silent third keep a section from closing its key

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** All the members held a message. Just before an outage of seven hours, a hostile member gave one fellow its genuine receipt, and the 4,096 messages after it. Two members of seven then took no part in the handover, and the section was never revived. With one message fewer it was.

**Cause.** The fix of [TR2](TR2.md). Too few report the receipt for it to erase the first message, and a record could not hold that message and 4,096 more. So the fellow's report was left out, and the rest were no quorum.

**Fix.** A closing state may hold 4,096 more than a member could, which is enough: the honest members that signed for the receipt had released all but that many of its messages. The limit has moved from the decoding of a record to the copying of a tree. A member's own tree may have no more than 4,096 beyond its receipt, unless the key's root has them.

**Test.** `TestAFullOutboxBehindAnExpiredReceiptDoesNotStopARevival` and `TestAMemberCopiesNoOverfullOutboxFromAFellow`, in `internal/protocol/core`.

**Cost.** Records decode that did not before. A hostile leader can lengthen an outbox by 8,192 messages at a handover.

**Attacked.** Its tests hold under [HN2](HN2.md)'s rule, which lets a leader leave a report out of one box and not of all. A captured sibling's yielded outboxes are not measured, but the limit only counts what lies beyond the root, so they stop no handover ([EX5](EX5.md)).
