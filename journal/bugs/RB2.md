# RB2. If only a recipient's section is rolled back, its senders wait for ever, and report nothing

State: fixed.

**Found by.** The work on [clients and rollbacks](../rollbacks.md).

**How it showed.** A message has its receipt, and every disk of the recipient's section is put back to before it, within one key. The stream's next message is accepted, and gets no receipt.

**Cause.** The inbox takes nothing after a gap, and the outbox has dropped the messages that would fill it. The sender's own quorum lacks nothing, so the client sees no rollback.
A new stream to that recipient waits for the old one's receipts, so a restart of the client does not help.

**Fix.** The destination [gave the stream up](../rollbacks.md#when-only-the-recipients-section-goes-back). Since [KN1](KN1.md) it delivers the mail behind the gap.

**Test.** `TestAStreamHasAnOutcomeAfterOnlyItsRecipientsSectionIsRolledBack`, `TestLiarsHaveNoStreamGivenUp` and `TestARecipientsSectionGivesAStreamUp`.
