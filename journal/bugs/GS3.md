# GS3. A key that a lost gateway had claimed cannot always be sent

State: open.

**Found by.** The sweep of backups for [LO6](LO6.md). The manual admitted it.

**How it showed.** A gateway has a backlog, and its state is lost. Posting the backlog again gives 410.

**Cause.** A key's claim grants one signed message, which only the lost disk had. No copy can know that it will never arrive, so none may sign another.

**Fix.** In part. A claim has its message's place and salt, and encryption is deterministic. So a copy that is given the content signs the very same message, checks its ID against the claim, and sends it as a backup would (`Original.Repeat`). A backlog of plain messages that is posted again in order now arrives, once and in order.

These keys still get 410:

| Key | Why |
|---|---|
| A file, or a message with an envelope | The claim lacks the envelope's time, and a file's place. Adding them changes the log's format. |
| One behind a claim that is not posted again, or cannot be sent | A stream has no gaps. A new signature elsewhere would arrive twice if the lost disk returned. |
| A stream's first, while another lost stream to that recipient has claims | The log does not say which stream is the earlier, and their copy may be running. |

**Cost.** Such messages go one at a time. A POST of an unknown key can take 10 s longer, whatever its `wait`. A batch that comes before the log has been read still gets `unknown` for claimed keys, so its new keys overtake them.

**Test.** `TestApplications/a_gateway_sends_a_lost_backlog_that_is_posted_again` must pass. `TestApplications/a_gateway_sends_what_a_lost_copy_had_claimed` posts only the last key, and is expected to fail.
