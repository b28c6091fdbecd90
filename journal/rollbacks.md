# Clients and a rolled-back section

**Decision.** A client asks a quorum how far its own boxes reach. If that is short of what a quorum once had, it says which messages may be lost, and goes on.

## The problem

All four hosts of a network went back 20 s. A running sender's next message followed a gap that it could not fill, so it got no receipt ever again, and its log blamed a slow node.

## Senders

Since [messages no longer ask](polls.md), an idle sender finds out as a busy one does. The question for a [flight's rank](turns.md) also carries the number of the last receipt, so an idle sender learns of a rollback before any node has seen its message, and moves that to a new stream. A client that has restarted asks about its last stream in the same question.
A busy sender asks once over a third have refused it for a gap.

| Option | Verdict |
|---|---|
| Believe `GAP` from over a third | No. Eight honest members may lag, so one liar could cause a report. |
| Send every waiting message again in the new stream | No. One that a node has seen may have been read just before the rollback, or be in an inbox that was not rolled back. |
| **Move only what no node has seen, and fail the rest as "may have arrived"** | Chosen. |

A courier used to add each new message to its next call, so all that was sent during the outage would have failed. Now a stream shows nothing more while over a third have failed with what it has shown.

An outbox can also forget receipts when nothing is lost, after an outage that outlasts a key. A gap makes members ask the destination, which mends that. An idle sender does not wait for it, so its report can be needless. Its words are "may be lost", and the move is harmless.

A real member waits half a second for a gap to be filled, by when the Go courier has turned to another. The first build counted only the present member's refusal, passed against fake members, and left a gateway's key log hanging.

It also told only `Config.RolledBack` and `Config.Log`. The schedule's plain Go application has neither, and lost twelve letters in silence. Now the program's default logger hears of it.

## Readers

A cursor that is ahead loses nothing, since senders go on in new streams. But members take no acknowledgement of a position that they lack, so a flush never ended, and the rest of the stream was served for ever.

The first guess was that a quorum which lacks a letter that was read proves a rollback. It does not: new mail is served on the source's certificate, before a quorum has it. So one member could cause a false report, and a flush that ended too soon.
Only a confirmed acknowledgement is proof. For any other, the reader waits out the 30 s in which the source would have repeated the letter, and saves when that began, since `recv` flushes for only 3 s.
A liar that serves a letter and then denies it can still cause a report, if the two sections are cut off from each other for those 30 s.

A reader that has flushed, and is served nothing old, asks nothing and reports nothing.

## When only the recipient's section goes back

The sender's quorum then has all its receipts, and the next message waits at the inbox's gap for ever ([RB2](bugs/RB2.md)). So does each later stream of that pair.

| Option | Verdict |
|---|---|
| The inbox passes over the gap | It would deliver the waiting mail. But an inbox's record, its joins and both readers' rule for gaps all change, and the lost mail could never return. |
| The outbox keeps its mail, and stops counting as pending | That is a further stored state, and mail that does arrive is then out of order. |
| The destination's own old receipt shows the loss | After a rescue that has expired, and an old quorum could forge one to have accepted mail dropped. |
| **The source signs that it had the receipt, and the destination then signs a position that no message has** | Chosen. An outbox already takes a receipt that is off its chain as the end of that chain. So nothing stored changes, and a client that knows nothing of it ends with "may have arrived". |

The first build waited out the 90 s again for a sender that returned after the claim's key had expired. A forwarded send for which nothing is held gets one offer, so it was never answered. The outbox's certificate of that position now gets the claim at once.

It also gave every such stream up after 90 s, and deleted the dropped messages' hashes. `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt` failed: a holder returned after five minutes, and its source could certify nothing.
The hashes now stay, and mail that holds nobody up waits a day.

The price is that mail behind the gap can be dropped, though a disk with the lost mail returns later. A client that has lost its state waits out that day behind its old stream. A section that was founded again expects such disks, and so gives nothing up for a day.
An outbox that is in doubt signs nothing about its receipts, so its stream waits as before.

On 56 real processes, one section of 28 went back a few seconds under load. A sender was told which messages may be lost 112 s after the restart, and its next message took 47 ms.
