# Closing streams

**Decision.** A section forgets only what it will refuse for ever, only when over a third of its members need the room, and only at a handover. [peer-protocol.md](../docs/peer-protocol.md#closing-streams) has the rules.

## The problem

Heads stayed for good ([streams.md](streams.md)). At the target's 15,000 streams an hour a section refused new ones after four days (calculated), while `/readyz` passed. With 8 MB, run 1,339 of `send` was refused, though the mailbox was empty.

## What stands for the streams that have gone

| Option | Verdict |
|---|---|
| A tombstone for each stream | At most four times smaller than a head ([ST1](bugs/ST1.md)). |
| A record for each sender and recipient | It would keep the counts of missed mail. But one-off identities fill the disk as before. |
| A closing time in the stream's name, as once before | It changes every signed format, and closes streams that need not be. |
| **An hour in the nonce, and one horizon for the section** | Chosen. No signed format changes. A random nonce has no date, or one centuries ahead, so older streams stay open. About two in a million for each year of a network's age look older, and can be refused. |

## Fingerprints

The horizon alone refused [every old stream that the section had never seen](bugs/KN10.md). So a closed outbox now leaves four bytes of its name's hash for 60 days, in pages by day and by its sender's prefix (`stream/closed.go`). The sizes are calculated, at the target's rate.

| Option | Verdict |
|---|---|
| One Bloom filter in the horizon's record | A record holds some 3,000 streams, which is 12 minutes. |
| Bloom filters by hour and hash | A merge must combine every page while mail waits. |
| A tombstone for each stream, without evidence | Exact, but 45 bytes each: a gigabyte for 60 days. |
| **Sorted fingerprints, in pages by day and prefix** | Chosen. 90 MB. A split keeps all pages, a merge grafts a range for each day, and a day expires by one graft. A false match has a chance of at most 1 in 4 million. A flood fills only its own pages, which then match everything. |

The number of a day's pages follows from the number of boxes in the state, since members need not have equal disks. With the fingerprints, the fullest node of `make closing` held 688 boxes and 1,497 KiB on day 90, and `BenchmarkPrune` took 1.2 s on a busy machine.

## How members agree

Boxes only ever grow, and a closing state must cover the members' reports. A deletion fits neither.

| Option | Verdict |
|---|---|
| Each member forgets by itself | Repair brings the box back, and no state covers the reports. |
| The leader leaves boxes out of the closing state | Every rule for covering gets an exception, and the difference is fetched while mail waits. |
| The next root is the state without all that is old and finished | Each voter reads three million records while mail waits. |
| **Members mark boxes beforehand, and the next root is the state without the marked** | Chosen. Marks are made in the background, and need over a third of the reports, as hearsay does. A voter finds them among its own marks and its differences from the state. |

## How an inbox forgets

An earlier model had a low-water mark in each link, with a list of exceptions. Anyone can overflow such a list by keeping old streams busy, and links are signed, so it was not built. The destination asks about single streams instead, which is also how it has a source with room close them.

It then needs no memory at all, once every certificate has expired. Reading the rules for stranded mail showed one more way back: a neighbour honours the certificates of a stopped section's last *two* keys. So a source attests a closing only one key later.
`TestClosingLosesAndRepeatsNothing`, in `model`, searches one stream's life, and fails each of eight weaker rules. It was written just after the first draft of the code, and changed none of its rules.

## A client that restarts

Each start used to cost a head. To go on in the old stream is unsafe if the directory has a copy.

| Option | Verdict |
|---|---|
| Go on after any clean close | A backup signs a number that the original has used. If it is killed before the recount, that message has no place, and cannot be encrypted again. |
| Ask a quorum first | Copies that start together are all told yes, and fork the stream. |
| **Members grant the next number to one question, before anything is signed** | Chosen. `TestNoTwoCopiesResumeOneStream` models it. The question takes the place of the one for a new stream's rank. But the message is not saved meanwhile, so it has 2 s. |

Grants are only in memory, so a member grants nothing for a head from before it started: we first let it, and [a rollback then had a number used twice](bugs/RB3.md). Clones of a running client can still meet. A gateway holds its messages back, and so opens new streams as before.

## Runs

| Run | Result |
|---|---|
| 90 simulated days, two sections of seven with two attackers each, 1.7 MB, on the first version that had closing | 12,962 streams. From day 8 the fullest node held 754 to 774 boxes, and 1,287 to 1,645 KiB apart from the chain. |
| Four real nodes, 1 MiB, epochs of 2.5 s, the default skew | Outboxes stayed at 170 kB, but inboxes filled, and the 360th stream was refused. An inbox waits for twice the skew, which was 240 epochs here. |
| The same, built with a skew of 2 s and a grace of 3 s, and sending 2.4 times as fast | 440 of 440 were read once and in order. Outboxes stayed at 175 kB and inboxes at 355 kB. |
| `make closing` at 7fd22b22 | 12,962 streams. On day 90 the fullest node held 759 boxes, and 1,399 KiB. |
| Four real nodes with 3 MiB, `--lifetime 30s --skew 2s`, for 22 minutes, run by a reviewer. One node was killed each minute. | 27,438 letters in 1,610 streams were read once and in order, and none was refused. Outboxes stayed at 495 to 527 kB of 590, and inboxes at 1.0 MB of 1.2. A letter that lay unread throughout was kept. A restored sender was given [a false reason](bugs/RS5.md). |

## What went wrong

- The first draft added a floor to every pair's rank, so that new mail would follow the unread mail of closed streams. Ranks became times meanwhile. What is left is that a section which has closed anything never says that a stream has no others, so its readers drain once for each new stream.
- Four real nodes with 1 MiB and epochs of 4 s refused the 178th stream. The first guess was that members' words of their shortage, which then counted under one key only, came too seldom. But the simulator could not show that. The run had left out the five minutes of skew that are added to a stream's age. Words count for a minute since, which takes one table fewer.
- A reader that had never flushed could not, once its streams were forgotten: it took their absence for a rollback. The simulator found that. Members now answer that a forgotten stream has come as far as the asker says.
- An outbox in doubt was never closed, and [one member can put all in doubt](bugs/RS3.md). None of the 90 days' attackers did that.

## What it costs

- A sender that returns after its stream has been closed gets no receipt.
- [Counts of missed mail](bugs/ST9.md) come from the heads. A tally keeps each lasting recipient's total, but the count for one sender falls.
- [A flood of streams with no date](bugs/RM2.md) still fills a section for good.
- A node that was away for days keeps the mail that it then held unread, as mail that its source cannot certify again. It asks about that once after each start, and only a salvage serves it.
- [A flush can be confirmed early](bugs/ST10.md), for a letter that arrives days late in a section that forgets, in the moment before a quorum has it.
- Mail waits while a handover prunes. For the target's 32,000 boxes among a million that took 1.3 s in memory, on a busy machine (`BenchmarkPrune`). The leader pays it twice and each voter once, and all then delete the boxes. It has not been measured on a disk. A pruned tree that is kept up to date before the seal would spare most of it.
