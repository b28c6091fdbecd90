# PL2. A receipt that is forged with an expired key ends a stream that holds no mail

State: open. The rest of [EX3](EX3.md).

**How it showed.** One member of the sender's section reported a receipt, under the expired key of the recipient's section, for a message that no section had. After the handover the outbox took no copy of that message, so neither it nor any later one of the stream was delivered. None was called accepted.

**Cause.** The root marks the release as unconfirmed, but nothing takes it back.

**Fix.** None was tried. The recipient's section would have to deny the receipt, as a source denies mail, and to name the position to which the outbox goes back. But the outbox has gone on certifying meanwhile, and must not then certify a rival.

**Test.** The last check of the case "forged" of `TestNothingIsAcceptedOnAReceiptInDoubt`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** Someone who has one seat in a section, and the secrets of another section's key that expired since about the last handover, can stop a stream to there while it holds no mail. Its sender is told nothing false, and keeps its messages, but gets no more receipts for that stream.
