# RV3. A rival of a message that was read, and never recorded, can get a receipt

State: open. The rest of [RV1](RV1.md), and older than its fix.

**Found by.** The model of [the journal's entry](../judge.md), in 14 moves. It has not been shown on nodes.

**How it showed.** A hostile member of the recipient's section served a second message with the source's certificate, and no honest member recorded it. All keys then expired. One member of the source had the message behind an expired receipt, and the other that had signed had lost its disk, so the root went back. An old copy of the sender signed another second message, and that got a receipt.

**Cause.** A reader takes new mail on the source's certificate, so it can be ahead of its inbox. The inbox judges only by what it has.

**Fix.** None has been built. A reader that took only the inbox's word would cost each message a round. A reader could instead notice that its inbox attests another chain than its cursor's, and report that or start again from the last position that they share.

| Tried since | Result |
|---|---|
| A member that catches up takes the messages behind an expired receipt, and the root must keep them | The model then holds. Nodes take them already, as hearsay, but a hostile leader may drop that. It must be able to: if a liar reports an earlier message with a gap between, no record holds both. The model has two messages, and so no such gap. |
| A doubt that closes the stream | A doubt has no evidence, so any member could close any stream. |
| The reader goes on in the recorded chain | To deliver each rival and repeat nothing, it must know where the chains part. That takes a saved hash for each of its last 1,024 letters of a stream, and so a second record for every letter. |

So it is no limit, but each cure costs every message or every stream. By reading, nothing beyond that reader's cursor is dropped, and a new device reads it.

**Test.** `TestNoRivalOfMailThatWasReadIsPromisedAfterALostDisk`, in `model`, is expected to fail.

**Cost.** None.
