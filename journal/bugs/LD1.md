# LD1. After a gateway's restart, an acknowledgement dropped a letter that the program had never had

State: fixed. It was caused by the fix for CL9.

**Found by.** A tester of the clients and the gateway, on real processes, five times in five.

**How it showed.** A sender has two streams open, as with a gateway and `send`. The recipient's program is at work on a letter of one while its gateway restarts, and a letter comes in the other.
The program then acknowledges the letter that it had. The other is dropped too, and nothing says so.

**Cause.** An acknowledgement covered all that had been yielded before it from its sender. That is one process's order. Streams that are written at once have no order between them, so the next process may yield them in another.

**Fix.** An acknowledgement spans streams only where the order is the one that the application has seen. `DELETE /v1/mail/ID` covers only the letter's own stream, as it first did and as `openapi.yaml` still said.
So does `Client.Ack` for a letter that an earlier client has yielded. The gateway uses the new `Client.AckInStream`. A TypeScript letter can be acknowledged only through the client that yielded it.

**Test.** `TestApplications/an_acknowledgement_after_a_restart_skips_no_letter` and `TestAnAckFromBeforeARestartCoversNoOtherStream`.
`TestAnAcknowledgementMakesRoomInItsOwnStreamAlone` is back in place of the test that demanded the wider meaning.

**Cost.** A program that reads the event stream must acknowledge the last letter of each stream, and not just of each sender. Otherwise the others come again, and count toward the 256.

**Tries that failed.** None was built, but two were ruled out. That a letter has been served since the restart does not show that the program has looked at it. And ranks order streams, but not a later letter of an earlier stream.

**Attacked.** A tester attacked it on real processes, and it held through 55 restarts.
