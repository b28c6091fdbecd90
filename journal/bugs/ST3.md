# ST3. A copy of a running sender got no receipt for a message that had arrived

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A directory was copied while a message was on its way, and the original then sent more without restarting. The copy was told that the message "may have arrived".

**Cause.** A receipt covers the stream's head, and the copy lacked the hashes from its own message to there.

**Fix.** Members keep the content hashes of a stream's last 256 messages, and give them in a [recount](../../docs/api.md#old-copies). They prove themselves, so one member is enough, and the receipt convinces a third party like any other. What is left is [SR1](SR1.md).

**Test.** `TestACopyGetsTheReceiptOfAMessageThatTheOriginalHasPassed` in `client`, `TestARecountProvesWhatWasDeliveredAtANumber` in `internal/protocol/core`, and `order.test.ts`.

**Cost.** `Send` has `recount` and `recounted`. A long stream's outbox counts as up to 28 KiB more, in place of 20, [while there is room](SR3.md).
