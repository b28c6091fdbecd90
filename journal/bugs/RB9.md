# RB9. A stream waits at a gap for ever if both its sections have mostly lost the receipt

State: open. The rest of [KN1](KN1.md). It is fixed unless the source has lost the receipt too.

**Found by.** A reading of [RB2](RB2.md)'s fix, and then a test.

**How it showed.** A recipient's section went back to before a message that had a receipt, while the stream's outbox was in doubt. The next message stayed at its source.

**Cause.** A destination passes a gap only on the source's word that the missing mail had a receipt. An outbox in doubt may hold a forged receipt, and so gave no such word. Only a new receipt ends its doubt.

**Fix.** A member that is in doubt keeps the number up to which it has known the receipts to be true (`Entry.Receipted`). It also knows that of a root's outbox that holds no mail, so new members learn it.
If over a third sign for that number as witnesses, one of them is honest, and the others then sign too.

**What is left.** A root keeps an expired receipt that at most a third have seen, if mail is held behind it. If the destination has also lost what that receipt is for, the stream still waits.
No rule of the nodes' can end that. The same disks result if that third is hostile and has forged the receipt. The sender then still has the earlier mail, and to pass over it would break its order. `TestAForgedReceiptOpensNoSequel` is that case. Nobody else has tried to beat this argument.
The same goes for accepted mail that [only a former member has](LO69.md). That member keeps it, and its `leave` waits.
Only the sender can tell the two apart. What is left to try is its signed word that it has had the receipt, which every client would have to learn.

**Test.** `TestAnOutboxInDoubtPassesAGap`, in `internal/protocol/core`, has restarts, handovers, new members and old disks. `TestAGapIsPassedThoughFewRememberTheReceipt` is expected to fail.

**Cost.** A few bytes for each outbox that is in doubt, and one more round for its word.
