# When a drain is complete

**A drain is complete once a quorum of members, all serving under one key, have nothing more.** Otherwise it yields what it can, and ends as incomplete. This holds.

## The problem

A drain used to believe more than a third of the members, since one of those is honest. But an honest member need not have the mail. A receipt takes 17 signers of 25,
so the other 8 and one hostile member could end a drain without a letter whose receipt its sender held. We saw this while building [the salvage](salvage.md).
`TestMembersThatLackMailCannotCompleteADrain` showed it: with the holders 3 s away, the drain read nothing and reported success.

## Options

| Who must have nothing more | Members asked, of 25 | Can it miss mail that has a receipt? |
|---|---|---|
| More than a third | 9 | Yes, as above. |
| A quorum of the roster that the reader knows | 17 | Yes, around a handover. |
| A quorum that serves under one key | 17 | No. |

Our first guess was the second, which changes only the client. We expected it to survive a handover, since members hold a key's root before they serve under it. But a member answers readers while a handover
has paused it, too. After a merge it may not yet have the other half's mail. And members that have sealed an old key know nothing of what its successor has taken, while a reader of an empty mailbox meets
no attestation that would show it that successor. We found this by reading, and did not build the second option.

So `caughtUp` now names the key under which the member was serving when the call began, or none. A quorum that names one key shares an honest member with the signers of any receipt under it.
Earlier receipts are in its root. And it had no successor when the drain began, since that takes a quorum's seals. A paused member still says `caughtUp`, or a reader that follows it would take it for mute.

## What it costs

A drain makes 17 calls where it made 9, still in two steps, and each letter is still served once. It waits for the 17th nearest member, and for the end of a handover.
In the simulator, with 25 members and 50 letters, a reader that has just started takes 0.5 s. With 8 members crashed it takes 1.5 s, and with 8 silent 2.2 s.
Members that had turned their API off counted as not answering, so a section with a third of those completed no drain. [That setting is gone.](bugs/LD9.md)

A drain without a quorum used to succeed with 9 members, and to wait for ever with fewer. Both now end as incomplete after the 30 s that a salvage already waited, so there is no new timer.
Those 30 s now count from the last new letter, or a large mailbox on a slow section would be given up half read.

The workload `kill-12` had passed by taking 13 members' word that a mailbox was empty. The runner now demands all the mail there, and a drain that says it is incomplete. Everywhere else it demands a complete one.

The TypeScript client asked one member after another, and gave each 5 s or more. It could not have got past a silent third in time, so it now asks one, and then all the rest at once.

A reader that follows its mailbox still looks only for more than a third before it does so. It claims nothing about what is missing, and a higher bar would let the hostile push it into a salvage with one honest member down. That has changed: it too salvages unless a quorum answers ([LE2](bugs/LE2.md)).

## A drain of a slow section

A drain doubled the members that it read from in each silent second, so after 5 s it had asked all 30, and each ran its own round for the same letters.
On a starved machine 64 drains then all gave up at 30 s, and began again. That failed the closing read of `TestABacklogOfAnySizeArrivesWithin30SecondsOfAHeal`, which had passed by chance until an unrelated change.

While nobody has answered, the Go client now stops doubling at just over a third, and adds one member a second. It has asked all after about 23 s. That adds no state.
These are the seconds until the first and the last of that test's 300 mailboxes were read.

| Seed | Doubling | Doubling past a third, then one by one | Up to a third, then one by one (chosen) |
|---|---|---|---|
| The test's | None in 60 s | 39, 128 | 36, 104 |
| 12 | 22, 86 | 19, 83 | 15, 76 |
| 13 | 23, 86 | 17, 79 | 16, 75 |
| 14 | 18, 86 | 12, 80 | 12, 77 |
| 15 | 27, 97 | 15, 84 | 15, 75 |

A complete drain still has a quorum of members each witness the same letters, and that is most of what is left. TypeScript's drain is unchanged.
