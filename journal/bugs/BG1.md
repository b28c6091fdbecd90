# BG1. A full outbox behind an expired receipt lets a silent third keep a section from closing its key

State: open.

**How it showed.** All the members held a message. Just before an outage of seven hours, a hostile member gave one fellow its genuine receipt, and the 4,096 messages after it. Two members of seven then took no part in the handover, and the section was never revived. With one message fewer it was.

**Cause.** The fix of [TR2](TR2.md). Too few report the receipt for it to erase the first message, and a record cannot hold that message and 4,096 more. So the fellow's report is left out, and the rest are no quorum. TR2 was worse, since it lost accepted mail, so its fix stays.

**Fix.** None is possible with a record as it is. The same five reports can come from a section in which the receipt is forged and the first message is undelivered, and from one in which the last is certified. So a closing state must hold both. Either a record must be allowed to hold more, which changes what nodes decode, or members must hold and sign much less beyond their receipts.

**Test.** The case "full" of `TestAFullOutboxBehindAnExpiredReceiptDoesNotStopARevival`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** If a hostile third prepare a stream of their own just before an outage that outlasts the recipient's section's key, they can keep their section from handing over or being revived for as long as they stay silent. The mail stays on the disks.
