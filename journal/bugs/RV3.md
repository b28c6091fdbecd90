# RV3. A rival of a message that was read, and never recorded, can get a receipt

State: fixed. The rest of [RV1](RV1.md), and older than its fix.

**Found by.** The model of [the journal's entry](../judge.md), in 14 moves.

**How it showed.** A hostile member of the recipient's section served a second message with the source's certificate, and no honest member recorded it. All keys then expired. One member of the source had the message behind an expired receipt, and the other that had signed had lost its disk, so the root went back. An old copy of the sender signed another second message, and that got a receipt.

Nodes do the same with no liar in the source. Three of nine held a sixth message behind an expired receipt, two had only the first two, and four came back from disks of that time. The root dropped the sixth, and its rival got a receipt.
[RB3](RB3.md) shows on real processes what the reader then does. Its drain is complete without the rival. Once the stream goes further, its drains fail, and other senders' letters wait too, until `lanternet mailbox --discard` drops that sender's mail.
By reading, a rival that ends before the cursor is acknowledged unread.

Since RB3's fix a restored directory signs no such rival. It takes a clone of a running sender, as from a snapshot of its memory.

**Cause.** A reader takes new mail on the source's certificate, so it can be ahead of its inbox. The inbox judges only by what it has.

**Fix.** The reader goes on in the recorded chain. Beside each cursor it keeps four bytes of the hash of each of the last 1,025 positions, which is as far as it can be ahead of its inbox. If an attested run differs from those, it goes back to the last position that they share, and takes the rivals.
So the rival may still get a receipt, and the reader then has both messages, each once. Both clients do this.

| Also tried | Result |
|---|---|
| A member that catches up takes the messages behind an expired receipt, and the root must keep them | The model then holds. Nodes take them already, as hearsay, but a hostile leader may drop that. It must be able to: if a liar reports an earlier message with a gap between, no record holds both. The model has two messages, and so no such gap. |
| A doubt that closes the stream | A doubt has no evidence, so any member could close any stream. |
| A reader takes only what the inbox's witnesses sign | The model still fails, since a root may drop what one honest member holds. With a quorum's word it holds, but mail could then not be read without a quorum. |
| The root keeps the sender's top rank, which it already stores, as evidence of the dropped message | That has a hash and no number, so it does not say whether the message lies beyond the receipt. Unranked mail has none. |
| A running sender leaves its stream after an outage | A clone may have signed its rival before the outage. |

**Test.** `TestAReaderGoesOnInTheRecordedChain`, `TestARunningReaderIsGivenTheRivalsOfWhatItHasRead` and `TestTheAckOfALetterDropsNoRivalOfIt`, in `client`, `TestTheAckOfAForgottenMessageDropsNoRivalOfIt`, in `core`, and `TestAPromisedRivalOfMailThatWasReadIsReadToo`, in `model`. They replace two that forbade the receipt.

**Cost.** Up to 4 KB for each stream that a reader has read, in memory and with each saved acknowledgement.
