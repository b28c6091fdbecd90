# RW1. A sender that returned late got its own section's word in place of a receipt, or gave up what it had saved

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** After about an hour away a sender was told "delivered" with no receipt. After a week, or after an hour if a second client or a later copy of itself had sent meanwhile, it was told `FORGOTTEN` and erased its messages, even those that no node had seen.

**Cause.** Streams closed, and sections forgot them.

**Fix.** Closing and forgetting are taken out: closing times, series, marks, debts in links, `ended` and `FORGOTTEN`. A sender sends the same bytes again at any time, and the destination signs a fresh receipt.

**Test.** `TestASenderThatReturnsHasItsReceipts` and `TestAnOldCopyOfASenderHasItsReceiptToo`, in `internal/lab/sim`.

**Cost.** Every stream takes about 1 KiB for good on each member of its two sections, and an outbox up to 20 KiB more: see [ST1](ST1.md). The formats of streams, keys and links are shorter.

**Tries that failed.** [No rule of forgetting](../streams.md) serves a restored sender.

**Attacked.** Only read, and no attack was run. The only boxes that a node still drops are those under another section's prefix.
