# BE4. A client whose memory was rolled back could be given an earlier message's receipt, or fork its stream

State: fixed. It was what was left of CL10.

**Found by.** Someone who was attacking other fixes.

**How it showed.** The next message of a running client's stream was delivered without its knowing, as after the return to a snapshot. Sent the same text, it had a receipt, and nothing new came to the recipient. Sent other text, it was told that the message may have arrived, and it had not.

**Cause.** The same text in the same place was the same message. And a client had no way to learn what holds a number.

**Fix.** Both clients give each message a random salt, which its position covers, so an old receipt never fits. A client that meets a rival asks for a [recount](../../docs/api.md#old-copies): the hashes from that number to a receipt's head.
That proves which of its messages can never arrive, and it signs those again in a fresh stream, in order. The stream's name comes from the first of them, so two clones that both move a message send it once. What is left is [SR1](SR1.md).

**Test.** `TestAClientWhoseMemoryIsRolledBackNeitherRepeatsNorForks` and `recount_test.go` in `client`, `recount_test.go` in `internal/protocol/core`, and `order.test.ts`.

**Cost.** Messages and openings have a salt, of up to 10 bytes. A client keeps the plaintext of its pending messages in memory. `Delivery.Message` says where a message was delivered, which may differ from `Sending.Message`.

**Attacked.** A TypeScript client that was rolled back to the middle of a burst repeated a message ([BI3](BI3.md)). Recounts for rival and extreme numbers crashed no member, and a true one was still given after a member had left.
