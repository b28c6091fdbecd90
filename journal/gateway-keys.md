# The gateway's log of keys

**Decision.** A deleted key is spent. Copies of a gateway agree on one signed message for each key by Paxos, with a mailbox as the acceptors. Receipts and deletions only grow, and need no agreement.

## The problem

The [first log](bugs/K11.md) let a deleted key be used again. So it had to tell a repeat from a new use, which between copies went by clocks ([GA1](bugs/GA1.md)), and it had to forget deletions without a late letter bringing a key back.
That took stamps, tickets, use counts, reposts, a horizon, epochs, standbys, a reserve and rules for rivals, and at least 18 bugs. It read before it wrote, so one key that was posted to two copies at once could make two messages. A POST took 4.5 times the Go client's wait.

## Options

The histories are those of `TestCopiesAgreeOnOneMessageForEachKey`. Three copies with the real log are given the same keys, and are killed and stalled. In every other history they are also put back to backups, to nothing, or to snapshots of each other's memories.

| Design | Of 300 histories | |
|---|---|---|
| The key in the payload, for readers to drop repeats | | The network records the message twice, and every reader must keep keys for good. Not built. |
| A stream for each key | | Each message leaves a head on 50 disks for good. It was [built once](bugs/K11.md), and was ten times as slow. |
| One stream for the whole log, whose next position is a compare-and-swap | | It would need no reading. But two copies that write at once can close the stream with no receipt for either, and no client can prove where a closed stream ends. Not built. |
| Read, then write a claim, as the first log did | 283 send twice | |
| Write a claim, then read, and send if no rival has one ([patch](gateway-keys-without-terms.patch)) | 81 lose a message, 12 send twice | When both see both, neither can know that the other has not sent. |
| The same, and the loser writes that it yields | | A snapshot yields a claim under which its original has sent. Not built. |
| **Terms** | **none** | Chosen. |

Three things were not obvious.

- **A term's claims must become void together.** A message that loses its key takes the later ones to its recipient with it, and those are signed anew. With a ballot for each key, their old claims would stand, and they would be lost. So a new term restates all claims, and voids the rest.
- **Two copies of one memory have one term.** Here the network decides for us: a stream's position holds one message, so a page counts only in the stream in which its term was opened.
- **A drain can miss a letter and its replacement,** if another copy cleans meanwhile. So a reading is repeated until the count of missed letters stands still.

The histories found two bugs of ours. A claim was made for a message behind a taken one, if a free one came before both.
And 3 of 20,000 lost a message, with no seed that repeated it. A spent key does not name its message, so we inferred that from a later claim, but only within one stream. A granted message in the next stream was then taken back with it.
The inference now covers the recipient. With five times the faults, 5 of 4,124 histories had lost a message, and none of 4,137 did. The 20,000 have not been run again.
The wider rule assumes that the earlier message was not given up unclaimed, in a stream that a copy had forked. Such a message cannot take its place there, though a snapshot that still has its content could move it.

The histories do not have liars. A listing, like a drain, says nothing of a letter that is being acknowledged. To hide a new term, a hostile member would need a third of the section to lack its first page, and nearly another third to have that page's acknowledgement without the next page, all during one call.

## Room

| Spent keys are | |
|---|---|
| Forgotten after so many, and older posts called unknown | A gateway that starts with no state and no network cannot date its posts, and would lose them. |
| A floor under the application's own sequence number | Every program must change, and must delete in order. |
| **Kept, as a hash for each block of 1,000, with ranges** | Chosen. Keys that count up get the floor's gain with no new interface. 1 MiB held 17,400 random keys, and 100,000 counted ones fit in 512 KiB with no refusal. |

The log is cleaned oldest first, while it is over three times what it says. A full mailbox still has a share for a second sender, so the log needs no reserve, and no guess at the limit.
At first the second sender was always the same one. It then kept what it had written in one emergency, and had no room in the next. Now it is whichever holds less.
With 1,024 claims at a time, 16 of 150 random patterns of filling and deleting left both senders refused, all in mailboxes of 512 KiB. With 512, and steps of 64 KiB, none of 600 did.
A backlog of claims still could, so there are now spare senders behind the two: see [HG36](bugs/HG36.md).

`--key-log` begins a new log. It is also the way on from a log of format 0, which builds before the first release wrote.

## What it costs

Fifty nodes of the lab at three sites, with round trips of 10 to 220 ms between them and none to the client, shared two cores with the gateway. Disks were in memory. The Go client's receipt took 461 to 464 ms.

| | First log | Terms, checked by a reading | Terms, checked by a listing |
|---|---|---|---|
| One POST, median of 21 | 2,056 to 2,071 ms | 1,931 and 1,934 ms | 1,406 ms |
| 10,000 POSTs, 1,000 at a time | 150.5 s | | 36.3 s |
| Their median and p99 | 12.9 and 43.2 s | | 3.4 and 4.6 s |
| Deleting them | 69.2 s | | 15.0 s |

We guessed that the first log's four drains were the cost. A drain that finds nothing is nearly free, but one that finds the gateway's own letter took 317 ms, and the count of missed letters 223 more. `Client.HasMore` asks only whether there is anything else.

The code is not much shorter: about 1,400 lines for 1,498, though narrower ones, and 200 more that read the first format. What has gone is mechanisms.

## From three receipts to two

This was undone, since it let a 200 be lost: see [KN2](bugs/KN2.md).

A POST was three receipts in a row: the claim's, the message's, and that of the log's copy of the receipt. The third only let a copy repeat a 200.

| To drop the third | |
|---|---|
| Answer, and write the receipt later | A copy calls the last keys unknown whenever the original is lost under load. |
| The claim holds the whole message, and a copy sends it again | It doubles the bytes, and a copy could fork a stream that two snapshots share. Not built. |
| Ask a quorum how far the stream has come | It gives numbers and no hashes, so a snapshot's rival message could be called delivered. Not built. |
| **The claim names its message's position, and the one before** | Chosen. A copy fetches the stream's last receipt, and follows the claims back from it. A claim grows by 74 bytes. |

A receipt counts for a client only until two minutes after its key's successor. So the copy has it proved as a receipt file is, which holds until the key expires. After that the key stays unknown: nodes sign again only for a message that is sent again.
The 200 still waits for the log if the message has moved, or is a file, or has a file behind it.
Receipts wait up to a second for the next claim's page. On a page of their own they would hold that claim up, and a caller that posts in a loop would gain nothing.

`BenchmarkPost` has one section at three sites. A POST took 1,624 ms against the Go client's 807, and 1,934 against 957 with seven members frozen. That is 2.0 times, where the aim was 1.2.

## Format 5

[GS3](bugs/GS3.md) and [WA54](bugs/WA54.md) both came of a log that said too little to stand in for a lost journal. Pages of earlier formats are read as they are, and cleaning writes them anew.

| To order the claims of two lost streams | |
|---|---|
| The message's rank | It is not known when the claim is made, if the stream has yet to ask for it. Not built. |
| The edition of the claim's page | Each new term restates all claims, in the order of their keys. Not built. |
| In each claim, a number from the edition at which it was first claimed | Built first. With 5 more bytes a claim, one case of `TestDeletionsFreeALogThatABacklogHasFilled` failed in 5 of 15 runs: the refused pages filled its mailbox a second time, by 5 kB. One more cleaning made room, but that case runs no keeper. |
| **That number, only in a stream's first claim** | Chosen. A stream whose first claim has gone has begun, and goes first. |

| To say that an answer has come | |
|---|---|
| Two bits in the key's entry | An answer can come before the receipt. The bits would pass from the claim to the receipt, and each would write the whole entry again. Not built. |
| A mark by the message's ID | Nothing ties it to a key once that is spent, so it is never freed. Not built. |
| **A mark by the key's block and number, with the start of the ID** | Chosen. It is a fact of its own, with its own edition. |

A POST still takes three receipts' time. No further format would shorten that:

- Without the third, a 200 rests on the claim, and on the section's memory of the stream. Claims now name files too, but a section may close a stream after 48 hours. A copy that returns later cannot tell a delivered message from a lost one.
- Without the first, a copy sends before it knows that its term stands, so two copies can both send a key.
- Registers at the members, as below, would make each of the log's two steps half a receipt. They would hold the same pages.

## What is left

The claim cannot overlap the message. If the message arrives and the claim is lost with the gateway, nothing in the network names the key, and a copy sends it again.
The claim itself takes two rounds, an outbox's and an inbox's, where one would do if members kept registers that a client writes directly.

`internal/protocol/keylog` has the pages, the set of keys and a copy's decisions, without I/O or a clock. One seed in four of `sim --users` runs two or three copies over real clients and nodes, and replaces them at random.
The simulator has a driver of its own for the three steps. The gateway's driver, with its writers, its cleaning and its answer to a rollback, is still blocking code, which only the gateway's model test runs.

With [one record for each message](sent-records.md), the outcome's sync runs beside the log's third write, and not before it. That shortens no round trip.
On loopback, on three busy cores, the median POST took 69 ms before and 103 ms after, where a command's receipt took 31 and 26 ms. Those are single runs, and the Go client's own median moved from 133 to 77 ms between them. So a POST is still about three receipts.
