# GS3. A key that a lost gateway had claimed can never be sent

State: open.

**Found by.** The sweep of backups for [LO6](LO6.md). The manual admitted it.

**How it showed.** A gateway has a backlog, and its state is lost. Posting the backlog again gives 410.

**Cause.** A key's claim grants one signed message, which only the lost disk had. No copy can know that it will never arrive, so none may sign another.

**Fix.** None is built. A claim has its message's place and salt, so a copy that is given the content could sign the very same message. That needs a client that can take over a stream, the envelope's time in the claim, and every earlier message of the stream, which the caller may never post again.

**Test.** `TestApplications/a_gateway_sends_what_a_lost_copy_had_claimed`.

**Known issue.** If a gateway's disk is lost with messages that are claimed in its key log and in no backup, their keys get 410 for good. Those that had not left never arrive, even if they are posted again.
