# GX25. Recipients whose section was down held up the others of a `send --to`

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** Two sufficed for a file of 45 MB, 512 for a text, and one for a later message of the same resume.

**Cause.** A recipient kept one of a few slots until its receipt came, and messages were resumed in turn.

**Fix.** A message to many is now [ordinary saved messages](../partners.md#the-second-ledger-goes). There are no slots, a file has one copy for all, and a resume awaits all messages at once.

**Test.** `TestStuckRecipientsCostOneTimeoutTogether`, `TestSendAll/SavesInOneCommitAndOneCopy`, `TestPartners/KeepEachMonthsReceipts`.
