# Room follows readers

**Decision.** Once unread mail takes a sixteenth of a node's disk, mailboxes that nobody has read lately are refused new mail, before it is accepted. "Lately" falls from 32 days to one as unread mail grows. Members keep a record of reads outside the section's state.

## The problem

[Unread mail never expires](retention.md). If a twentieth of it is never read, a section at the target's rate refuses new senders after four months, with no attacker ([DX4](bugs/DX4.md)). Five years bring 59 GB of such mail to 3 GiB of room, so nearly all of it must be refused (calculated).

## What "read lately" rests on

All but the last were rejected by argument.

| Option | Verdict |
|---|---|
| The age of the oldest unread message | It needs no new state. But each new dead address takes a letter, and those alone fill the disk. |
| The date of the latest acknowledgement | An empty mailbox has none, so a new one could never get its first letter. Acknowledgements are forgotten with their streams, and a reader that is back acknowledges only old mail. |
| A rule that each reader sends itself | Released clients send none. It costs two rounds for each reader and day. |
| Reads in the section's root | Members would have to agree on what only one of them has seen. |
| **A record at each member, spread as hearsay** | Chosen. |

[One member's word](floods.md) already decides whether there is room, and voters do not check it. So members that saw different reads still sign the same rounds. A false "idle" costs a retry at another member, and a false "read" costs some room.

A member cannot hide its own readers: each audits the others, or needs their statements, and they note that too.

A record says from when it is whole. Whatever would leave a hole starts it afresh, and until it is long enough no mailbox is idle: a merge, an upgrade, or over 262,144 readers. A newcomer takes the length of the records that over a third have given it.
Until unread mail takes 128 MiB, nothing is noted or sent. After that a read costs one lookup, and every three hours one write and twelve bytes to each member.

## Who is refused

- **A new mailbox** takes a first letter until unread mail is at 768 MiB. After that its owner must read once, though it is empty.
- **A reader that is back** finds all that had a receipt, and mail is taken again within three seconds of the first read.
- **Allowed senders** keep the room that they have in a crowded section, and the owner can always make rules.
- **A gateway's key log and a dead list** are mailboxes that nobody reads for days. Their writers read them after a refusal. At first they did not: a gateway that had sent nothing for a day refused every post, and a dead job held up its group.

## Tried

`TestRoomFollowsReaders/ForYears` has two sections of five with 8 MiB, and the target's ratio of mail to disk. Sixteen people read once a day. A twentieth of the mail is never read, and half of the readers stop for good each year, which is a guess.

| Design | Result |
|---|---|
| An idle mailbox is treated as in a crowded section, so each known sender has room for a letter. "Lately" halves every 256 MiB. | 1,462 KiB were unread on day 60, of 3,072. It leaks a letter for each sender of each reader that stops. |
| Only allowed senders have room | 1,375 KiB on day 60. With two sections of five, 1,755 on day 360, and about 300 more each year. Both of the first runs had only one section, by mistake. |
| "Lately" halves every 128 MiB | Five years' stops packed into 80 days. A reader's mail was refused in the last of them, at 2,955 KiB unread. |
| **New senders have a seventh part while the rule is in force** | 2,896 KiB unread after five years, and 3,048 used of 3,584. No letter for a reader was refused. |

The run that is not packed costs the square of its handovers: 360 days took seven minutes, and 1,825 were not run. Once "lately" is a day, only stops add unread mail, and the packed run has all 40 of them.

On ten real processes with keys of 30 s, the record outlasted a restart of the whole section. `send` and the gateway were refused for two idle mailboxes, and went on once those were read. That run found that the Go client dropped the reason.

## What it costs

- **It does not hold for ever.** Each reader that stops leaves a day's mail. At these rates the room lasts between six and seven years, and then [the disk must grow](bugs/DX4.md). A shorter day would refuse people who read daily.
- **While the rule is in force, a message to that section waits for an inquiry,** which is one more round trip and no signing round. A source cannot refuse before it accepts in any other way. An answer that lasts for a conversation would spare most of that, and was not built.
- A member of a source that has had no receipt from that section yet lets a first window through. That is about one letter in a hundred at the target (calculated), and the test's sources are never replaced.
- **A stranger with 1.1 GiB of unread mail makes everyone in a section read daily.** A known sender used to keep its share until the shares were exhausted. It now waits for such a recipient's next read, unless it is allowed.
- From the seventh part on there are 2.5 parts, and not 3.5, for mail that is under way before accepted mail is turned away.
- A sender learns whether its recipient has read lately.
- A stranger who reads its own mailboxes fills a section as before.
