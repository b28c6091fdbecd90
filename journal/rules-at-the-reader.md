# Rules at the reader

**Decision.** Members say in their signed statements whether a sender is blocked or allowed. A reader hides mail, and a command confirms it, only on a quorum's word.

## The problem

`recv` and the gateway signed a confirmation for anyone who asked, also for a blocked sender ([RD2](bugs/RD2.md)). They showed all that a blocked sender got through, which was up to 256 messages in a test ([RD3](bugs/RD3.md)).

Rules are kept in the mailbox, so any program of the identity may change them while another reads. The reader knew none of them.

## The options

Only the chosen one was built. The others were weighed on paper.

| Option | Against it |
|---|---|
| Members do not serve a blocked sender's mail | A member that has not heard of an unblocking would leave mail out of a complete drain. That takes an honest member in three quorums at once: the drain's, the receipt's and the unblocking's. None need exist. |
| The reader lists the mailbox as it starts, and now and then | Each listing is a call to every member, and grows with the mailbox. A follower would show a blocked sender's mail until the next. |
| A member attaches the rule to the run | A signed rule does not show that it still holds. A hostile member could hide mail, or get a stranger a confirmation. |
| The reader asks a quorum before each page | Every message would wait a round trip more. |
| **Chosen:** the question before a stream's first letter also asks for the sender's standing, and a member flags blocked runs | A hostile member can leave the flag out. It can then show a follower the mail of a new stream, or of one that the follower had met before the block. |

A flag that differs from the last answer costs one question, and proves nothing. With no rule, a statement has the same bytes as before, and no message waits longer.

## Members that differ

"Blocked" takes a whole quorum, since any smaller number could be liars and members that have missed an unblocking. Members with full disks may lack a rule for long. So after 3 s without agreement the mail is shown: a block must not stop the mail of others.

"Allowed" likewise takes a quorum, and after those 3 s over a third. A partner's confirmation should not be lost because some members lack the rule.

## What it adds

- One timer: a reader that holds mail back asks every 15 s whether the block still holds. A blocked stream brings no more runs, so no flag could tell. It stops once that mail is discarded.
- One question for each letter that asks for a confirmation. The answer also holds, for a second, for the letters of that stream that were in hand. Otherwise a stranger could hold a reader to one letter for each round trip.
- While its section has no quorum, a gateway cannot acknowledge such a letter. It waits, since to go on would lose an allowed sender's confirmation. Mail that came as unchecked is not asked about, and not confirmed.

Unchecked and salvaged mail is shown whoever sent it, because nobody can undo a block without a quorum.

## The switch

`--confirm-all` confirms to every sender whose mail is shown. It saves the question above; that gain was not measured. It is off because a stranger learns when the identity reads, and gets a signature that it can show to anyone. Turn it on for a service that is open to all.
