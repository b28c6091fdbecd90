# Mail behind a gap

**Decision.** A section that has lost mail with receipts records the rest of that stream in a further inbox, a sequel. The stream's own inbox stays open for the lost mail. Readers put the two together.

## The problem

[Giving such a stream up](rollbacks.md#when-only-the-recipients-section-goes-back) dropped accepted mail ([KN1](bugs/KN1.md)). Passing over the gap needs a place for three things at once: unread mail before it, mail behind it, and lost mail that returns after the rest has been acknowledged.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| The reader acknowledges the gap, which already excuses missing bodies | It changes no format. But the sender gets no receipt while the reader is away, and the lost mail has no place. |
| A record with holes | Every join, and every rule by which a closing state covers a report, changes. A filled hole still needs marks of its own. |
| The source moves the mail to a new outbox | Accepted mail would change boxes on each member at a different moment, and its receipts would name another stream. |
| A sequel whose nonce is a hash of the stream's | Any sender may use any nonce, and a node that is offered such a box cannot tell which stream to ask about. |
| **A sequel whose name has the stream's nonce and the position of the gap's end** | Chosen. Joins, handovers, acknowledgements and listings treat it as any inbox. Sources know nothing of it, and receipts only name the gap. |

The source's certificate cannot be a sequel's evidence, or one member could replay any mail into a new sequel. So the destination certifies it, and opens one only on the proof that gave a stream up before.

A source remembers 256 hashes, and a stream that goes on soon passes those. So the destination also certifies the gap's own mail, on its sender's signature. After such a loss, a hostile member can therefore choose between rivals that the sender has signed for the gap.

A gap is passed after 90 s. A section that was founded again waits a day, as before, so that mail which its lost members bring back in that time is in order.

## Readers

A holder may have had more than the gap, and a reader may have read more, so two inboxes can hold one message. Readers compare cursors by the sender's numbers, and acknowledge a repeat once its twin is acknowledged.

If both sections have lost the mail, its sender goes on in a new stream, and only ranks show that the old mail is late. Two clients that send at once also give falling ranks, with no fault.
So such mail is marked only if it is from before a refounding, or its clock's rank is over 30 s behind.

That needs no rollback, and a test of order with none saw nine such marks. Its record has ranks and no marks. The letter that was traced there had been saved by a client that ended before sending it, and left 13 s later with that directory's next client.
Other clients' later mail had been read meanwhile, and clocks 28 s apart made up the rest. So the letter had been overtaken, and the mark was true. Clocks over 30 s apart could also mark one of two letters that were sent at once.

## What is left

- An outbox in doubt signs only for receipts that over a third remember, so its stream can still wait at a gap ([RB9](bugs/RB9.md)). Its mail is kept.
- A file that a gap divides is whole if the gap is filled before the reader comes. Otherwise it comes marked as incomplete, and [again, whole](bugs/LO64.md), if the gap is filled. Its start stays in the mailbox until then, or until it is discarded.
- A reader that has lost its state cannot mark late mail, and may be given a repeat.
- If both sections have lost the mail, nobody but its sender knows of the gap. After a refounding, drains say that mail may be missing.
