# RV3. A rival of a message that was read, and never recorded, can get a receipt

State: open. The rest of [RV1](RV1.md), and older than its fix.

**Found by.** The model of [the journal's entry](../judge.md), in 14 moves.

**How it showed.** A hostile member of the recipient's section served a second message with the source's certificate, and no honest member recorded it. All keys then expired. One member of the source had the message behind an expired receipt, and the other that had signed had lost its disk, so the root went back. An old copy of the sender signed another second message, and that got a receipt.

Nodes do the same with no liar in the source. Three of nine held a sixth message behind an expired receipt, two had only the first two, and four came back from disks of that time. The root dropped the sixth, and its rival got a receipt.
[RB3](RB3.md) shows on real processes what the reader then does. Its drain is complete without the rival. Once the stream goes further, its drains fail, and other senders' letters wait too, until `lanternet mailbox --discard` drops that sender's mail.
By reading, a rival that ends before the cursor is acknowledged unread.

Since RB3's fix a restored directory signs no such rival. It takes a clone of a running sender, as from a snapshot of its memory.

**Cause.** A reader takes new mail on the source's certificate, so it can be ahead of its inbox. The inbox judges only by what it has.

**Fix.** None has been built. A reader that took only the inbox's receipt would cost each message a round. A reader could instead notice that its inbox attests another chain than its cursor's, and report that or start again from the last position that they share.

| Tried since | Result |
|---|---|
| A member that catches up takes the messages behind an expired receipt, and the root must keep them | The model then holds. Nodes take them already, as hearsay, but a hostile leader may drop that. It must be able to: if a liar reports an earlier message with a gap between, no record holds both. The model has two messages, and so no such gap. |
| A doubt that closes the stream | A doubt has no evidence, so any member could close any stream. |
| The reader goes on in the recorded chain | To deliver each rival and repeat nothing, it must know where the chains part. That takes a saved hash for each of its last 1,024 letters of a stream, and so a second record for every letter. |
| A reader takes only what the inbox's witnesses sign | The model still fails, since a root may drop what one honest member holds. With a quorum's word it holds, but mail could then not be read without a quorum. |
| The root keeps the sender's top rank, which it already stores, as evidence of the dropped message | That has a hash and no number, so it does not say whether the message lies beyond the receipt. Unranked mail has none. |
| A running sender leaves its stream after an outage | A clone may have signed its rival before the outage. |

So it is no limit, but each cure costs every message or every stream, and changes what is stored or sent.
Nor do the assumptions excuse it. Its old disks are a minority, a long outage is meant to cost only time, and a sender's accepted mail must arrive even if it has signed rivals.

**Test.** `TestNoRivalOfMailThatWasReadIsPromisedAfterALostDisk`, in `model`, and `TestNoRivalOfACertifiedMessageGetsAReceipt`, in `internal/protocol/core`, are expected to fail.

**Cost.** None.
