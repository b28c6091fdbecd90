# How long unread mail is kept

**Until it is acknowledged, unless its sender or the network's founders have set a time. Even then a section drops a stream only once nothing can bring it back.** This holds, but [not for a flood that fills the disk](#a-flood-can-keep-itself-from-expiring).

## The problem

[Shares](floods.md) keep a flood from shutting out those who already write, but they do not make it pass. Mail for a mailbox that nobody reads stays for good, and so does an attacker's mail to itself.
If 5% of honest mail is never read, a section at the target's rate fills 8 GiB in 126 days (calculated, from a guessed share).

## Options

| Option | Verdict |
|---|---|
| A fixed time for every network, as Session's 14 days or XMTP's 90 | It breaks "kept until acknowledged" for those who need that, and who have no strangers to fear. |
| Drop the oldest when the disk is full | A stranger could then destroy mail that has a receipt. |
| A time in each message | A stream is released up to a position, so one lasting message would hold all later ones, or there would be holes that readers must be able to check. |
| Drop by the date alone | After a long partition, mail would get its receipt and go at the next handover, perhaps in the same second. A source that had missed the receipt would have it recorded again. |
| **A time in the stream's name, and forgetting as for acknowledged mail** | |

The last needs one more condition in the rule by which a section forgets an inbox, and nothing in the handover. The receipt names the stream, so it states the time, and nobody had to sign anything new.
We had first meant to move an inbox's release without an acknowledgement. That would have needed new rules for joining, covering and proving records, and for what excuses a gap to a reader.

The network's limit is not enforced on senders. It is a function of the network file and the stream, so there is nothing to refuse and no client can get it wrong.

## The price

- The time counts from the stream's closing, and the mail goes at a handover after that. In the simulator it went 0.6 to 0.8 hours late, and 2.1 to 5.6 hours late when no further mail came from the sender's section to refresh its key (two runs each).
- A client that changes its time waits until its pending messages to that recipient have their receipts, since it must open another stream.
- A recipient's rules are mail, and expire with the network's limit. To exempt them would give strangers something that fills a disk for good.
- The founders cannot change their choice. A revision that shortened it would take back what receipts have said. So `network init` refuses to choose for them, and prints the risk of each.

## A flood can keep itself from expiring

A stream is forgotten only while its source owes the section nothing, and a full section turns away mail that was accepted. Each rule is sound, and together they deadlock: the message that was turned away is a debt, so nothing from that source expires, so there is never room for it.
With disks of 16 MiB, 7.3 MiB that was kept for an hour had gone after 8 hours. With 8 MiB and one more run, all was still there after 24, and a new sender was refused. This is open. These cures were rejected by argument:

- **Take mail that has expired, however full the disk is.** A hostile source could then fill the rest of it.
- **Have a debt say when the earliest of its streams closed.** The attacker makes the one that is turned away the earliest.
- **Forget expired streams in spite of debts.** A source that had missed a receipt would have its mail recorded twice.

What would work is to drop an expired stream's bodies and keep its head. That is the release without an acknowledgement which we had avoided above.

## On real processes

`TestAFloodIsPushedBackAndPasses` has 12 nodes with 8 MiB each, on a network that keeps mail for 40 s and renews its keys every 5 s. The 49th stranger with 64 KiB was refused, while a friend and the section's own senders went on.
That stranger's message was delivered about 70 s later, though nobody had read or discarded anything.
