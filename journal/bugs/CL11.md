# CL11. A restored sender denied a delivery, or waited for ever

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** `send --resume` exited with 4, "refused before acceptance", for a message in the recipient's mailbox. The TypeScript client's `flush` never ended.

**Cause.** The copy was given an attestation beyond what it had signed. The command took that for a refusal, and the TypeScript client for a lie.

**Fix.** A later start now opens another stream, so the copy gets its own receipt, even for a message that it never ranked. If the copy was made while the original ran, both clients say that the message may have arrived, and `send` exits with 1: see [ST3](ST3.md).

**Test.** `TestApplications/a_restored_sender_does_not_deny…` in `internal/livetest`, `TestACopyGetsTheReceiptOfAMessageThatItNeverRanked` in `client`, and "a flush ends…" in `order.test.ts`.

**Cost.** None.
