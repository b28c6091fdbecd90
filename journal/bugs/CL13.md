# CL13. One stranger's letter stops all mail to a webhook

State: fixed. Also AN9.

**Found by.** The review of 273faac.

**How it showed.** A letter that was too large for the webhook was offered for ever, and no other letter came.

**Cause.** The gateway had one queue for all senders.

**Fix.** Each sender has its own. Letters that wait stay unacknowledged in the mailbox, and the gateway holds a copy in memory. A stranger who goes on writing behind a refused letter (AN9) uses up only its own share of the mailbox.

**Test.** In `internal/livetest`, `TestApplications/one_letter_does_not_block_a_webhook`; `TestAStrangerCannotFillAMailboxBehindALetterThatTheWebhookRefuses` and `TestAWebhookThatOftenFailsGetsEachSendersMailInOrder`.

**Cost.** Up to 256 MiB of memory while a webhook fails. A stranger with many identities can fill the mailbox, as it can any that is not read: see [DX4](DX4.md).

**Tries that failed.** Moving held letters to the gateway's journal and acknowledging them was considered and dropped. It would leave their only copy on one disk, which a stranger could fill.

**Attacked.** By review only. The order and the acknowledgements of each sender hold. Letters are posted one at a time, so each sender on whose letter the webhook hangs delays the others by 30 s a turn.
