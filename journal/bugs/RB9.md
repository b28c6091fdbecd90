# RB9. A stream whose outbox is in doubt waits at a gap for ever

State: open. The rest of [KN1](KN1.md).

**Found by.** A reading of [RB2](RB2.md)'s fix, and then a test.

**How it showed.** A recipient's section went back to before a message that had a receipt, while the stream's outbox was in doubt. The next message stayed at its source.

**Cause.** A destination passes a gap only on the source's word that the missing mail had a receipt. An outbox in doubt may hold a forged receipt, and so gives no such word. Only a new receipt ends its doubt.

**Fix.** None has been built. If it gave the word regardless, the holder of an expired key could have a destination skip mail that never had a receipt.
What is left to try is a record that keeps the last release from before its doubt, and gives the word up to there.

**Test.** `TestAnOutboxInDoubtPassesAGap`, in `internal/protocol/core`, is expected to fail.

**Cost.** None.
