# LA4. After a handover, a further message on its stream locks out accepted mail

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** The key of an accepted message's certificate had retired. A hostile member gave the holder another message of the same sender's, for which the voters had no room. The accepted one never left.

**Cause.** A turn had the whole outbox certified again, and never only the part that was accepted. The member could do this to each holder just before its turn.

**Fix.** An outbox with a certified mark is certified again up to that mark, which every member holds. The rest follows its receipt.

**Test.** `TestAcceptedMailIsNotLockedOutByAFurtherMessageAfterAHandover`. It has the voters decline, in place of filling their accounts.

**Cost.** One more round for such an outbox.
