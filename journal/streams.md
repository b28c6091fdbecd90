# Streams

## Order across streams

**Decision.** A client opens new streams whenever it starts. A quorum of its section gives each a rank, and readers take a sender's streams by rank. [api.md](../docs/api.md#order) has the rules.

Mail that was accepted earlier is held by an honest member of that quorum. So it is delivered and counted, as is all that its own rank counted, and the reader's next drain serves it. A liar only spoils its own answer.
Ranks were then counts, and are [now times](polls.md). A model walked through that at random with a hostile third, crashes, copies and handovers, and failed each of seven weaker rules.

| Without | What happens |
|---|---|
| New streams | A restored copy signs number 2 again. Equal text gets the old receipt, and other text forks. |
| Waiting for receipts | A is accepted and slow. B does not count it, and is read first. |
| A quorum | Liars and one member that was left out all say that there is no past. |
| The sum | One member has only A, and another only its predecessor. Both count 1, so B ties with A. |
| A later drain | A member answers, A and B are then delivered, and a liar serves B. |
| Never ranking a stream that members have | A copy signs a higher rank for A, and a liar serves that version. |

One stream for good cannot be signed offline, and forks whenever two clients run at once. Nonces from the clock fail when that is set back. Naming the earlier heads needs a list that grows for ever.

Strangers can inflate two things, and both are bounded. A reader parks at most 16 MiB, and drains again for the rest. A member keeps each pair's past as one record, and never searches its boxes for it.

## One call for a question

**Decision.** One member gathers the signed words of all, for many questions at once, and the client counts them. A call to each member cost more than the message: [RC5](bugs/RC5.md).

| Instead | Why not |
|---|---|
| The client guesses a rank, and the round that stores the message checks it | A certificate does not cover the rank. A guess that was refused stays signed, and a liar can serve it in place of the right one. |
| The question is a claim in a round, with one joint signature | Members would have to agree at one moment, and each remember what it held when first asked. One client's disputed question would break up the round of all. |
| Questions go through the leader | It is the one process that a full machine starves first. |
| The member may say to wait | Liars could then spend the 30 s twice, on the question and on the message. |

## Acknowledgements

They are written to a quorum and read from one. A reader cannot go by the acknowledgement that a member shows it, since a discard signs whatever head a member has listed, and that would hide the stream's later mail.
So it takes a number that more than a third have reached, and that a quorum had not passed.

## No section forgets a stream

**Decision,** since [replaced](closing.md). Both sections keep a stream's head for good. Streams have no closing time.

A head is what tells a repeat from a new message, and what lets the destination sign a fresh receipt once the first one's key has retired. It costs a node 5 to 58 GB a year at the target's rate (calculated),
so for a while we closed streams after half an hour, and forgot them once their senders had said that they knew the outcome, or after a week. That kept disks flat over 90 simulated days. But a sender that
came back after an hour had only its own section's word for a delivery, and after a week it was told that nobody knew, and gave up what it had saved. We took it out again.

| Mend | Why it fails |
|---|---|
| Forget only on the sender's word, and never by age | A copy of the sender from before that word still asks, and so does a second client of the same identity. |
| Have that word cover one client's streams only | The word must then be kept for good, or an absent stream could not be told from one that was never accepted. That is a head by another name. |
| Keep the last receipt in place of the inbox | It proves nothing once its key has expired. |
| Forget by date at the destination | It duplicates or drops mail after a partition, as a model showed. |

Any rule that forgets has a sender that returns later still. So bounded disks and receipts however late cannot both be had, and we keep the receipts. [ST1](bugs/ST1.md) has the price.


## Old copies

**Decision.** A copy of a sender is told by proof, or else is told that nobody knows. It never guesses.

| What is old | What catches it up |
|---|---|
| A stream's tail, on disk or in memory | A [recount](../docs/api.md#old-copies), and a salt so that no old receipt fits ([BE4](bugs/BE4.md), [ST3](bugs/ST3.md)). |
| A gateway's keys | A log of them in the network, in which copies [agree on each key's message](gateway-keys.md) before it leaves. |
| A reader's cursors | The members' count of what has left the mailbox ([K5](bugs/K5.md)). |

To take a later receipt for an earlier message's would spare the hashes. But a client whose memory was rolled back has signed a rival, and would be told that it had arrived.
A gateway could log a key before it signs, and so need no holding. But a kill just after that looks the same as a backup from just after that, and one must send while the other must not. So the log names a message that is already saved.
