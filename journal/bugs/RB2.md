# RB2. If only a recipient's section is rolled back, its senders wait for ever, and report nothing

State: open.

**Found by.** The work on [clients and rollbacks](../rollbacks.md).

**How it showed.** A message has its receipt, and every disk of the recipient's section is put back to before it, within one key. The stream's next message is accepted, and gets no receipt.

**Cause.** The inbox takes nothing after a gap, and the outbox has dropped the messages that would fill it. The sender's own quorum lacks nothing, so the client sees no rollback.
A new stream to that recipient waits for the old one's receipts, so a restart of the client does not help.

**Fix.** None was tried. The source holds the destination's own receipt for the gap, so a quorum of the destination could sign that it has lost those messages. The source could then release them, the sender report them, and a reader pass over them. One member's word will not do for any of those.
Nothing simpler was found: without that quorum's word, a client cannot tell this from a partition, and must not overtake its accepted mail.

**Test.** `TestAStreamHasAnOutcomeAfterOnlyItsRecipientsSectionIsRolledBack`, which is expected to fail.

**Known issue.** If every disk of a recipient's section is restored and its senders' sections are not, those who had written to it since the backup get no more receipts for that recipient, and are not told why.
