# Junk in a handover's pause

**Decision.** Members copy whatever they differ in before any of them asks to close the key, and take only a little more from then until the seal. The allowance for mail that awaits its receipt stays large.
Junk now makes a handover late, and no longer makes its pause long. [peer-protocol.md](../docs/peer-protocol.md#copying-before-the-seal) has the rules.

## The problem

[The closing state](closing-state.md#the-pause) takes everything in a quorum's reports, since any of it may have been certified. Whatever some members held and others lacked was copied while mail waited,
and a third that fell silent made every honest member needed. On lines of 100 Mbit/s, a single message of 64 KiB from each of eight members to each of the others stopped mail for 6 s, and eight such messages for 26 s.
A voter takes 30,000 messages or 192 MiB on each of a member's two accounts, so one member could have made it a minute, and a third several (calculated).

## Options

| Option | For | Against |
|---|---|---|
| A small allowance for each coordinator, from which mail is struck once its certificate is shown | It is simple. | The least that lets one large message through took 6 s. A coordinator needs only 17 voters, so it can also leave eight honest members without mail that has its receipts, which no allowance counts. 64 MiB of that took 12 s. |
| A large allowance for the voter's leader alone | A hot section keeps its rate. | Any member can lead. It then places 18 different copies of that allowance. |
| Leave out of the closing state what only one report has | No junk is copied. | It loses accepted mail, as [the model](handover-model.md) shows. |
| Agree to unseal when a pause grows long, and try again later | An ordinary handover pays nothing. | It needs a second agreement, and still a throttle. A hostile leader can also have a large state decided by nine honest members, and the other eight must then fetch it before anyone signs. |
| The leader alone copies the others, and repeats its snapshot | It is plain pre-copy, with 25 comparisons. | It rests on the leader, who is hostile one time in three, and everything crosses one line 24 times. |
| Every member copies every other before each handover | It needs no leader. | 600 comparisons for every handover. |
| **All compare themselves with one snapshot, and copy each other only if some member is far from it** | An ordinary handover pays for a second snapshot and 1,200 messages of 80 bytes, all before the pause. | A hot section is throttled, and a liar can put a handover off. |

Only the last was built. It changes no rule on which safety rests: it only chooses when a member sends its Ready, and the model already lets a member seal at any time. So the model was not extended.
A deadline of at most `renewal`, and half of what life the key has left, keeps it live.

## The result

`BenchmarkPauseUnderJunk` has 25 members with one priced core each, lines of 100 Mbit/s, and a round trip of 100 ms. The hostile members ask to close the key, and then send neither reports nor votes.
The pause is the longest time without a quorum of honest members that sign. The wait is the longest that one message of an honest stream took to be accepted. Figures are in seconds, from one seed.
The old pause was measured with 26 members, and with attackers who did vote.

| Junk | In all | Old pause | Pause | Whole handover | Wait |
|---|---|---|---|---|---|
| None | | 0.6 | 0.5 | 1.1 | 0.9 |
| One member gives each other its own 1,024 empty messages | 24,576 messages | 4.0 | 1.6 | 2.5 | 1.7 |
| The same with a full account | 720,000 | | 0.3 | 63 | 4.5 |
| Eight give each honest member its own 64 | 8,704 | 4.6 | 1.4 | 2.1 | 1.4 |
| Eight give each its own 1,024 | 139,264 | 7.9 | 0.7 | 15 | 1.4 |
| Eight give each its own 256 streams | 34,816 | | 0.7 | 20 | 1.5 |
| Eight give each a single message of 64 KiB | 8.5 MiB | 6.1 | 2.5 | 3.9 | 2.6 |
| Eight give each 8 of those | 68 MiB | 26.2 | 1.5 | 94 | 2.5 |
| One member gives each other 32 of those | 48 MiB | 5.8 | 0.3 | 28 | 3.5 |
| The next eight leaders miss mail that has its receipts | 16 MiB | 6.0 | 0.7 | 8.6 | 2.4 |
| The same | 64 MiB | 13.3 | 0.7 | 20 | 3.9 |
| Eight pour in small messages from the start of the handover; once members are near | | | 3.7; 2.3 | 31; 2.9 | 3.9; 2.6 |
| The same with large ones | | | 4.8; 3.3 | 36; 4.1 | 4.9; 3.3 |
| Eight say that they are behind | | | 0.7 | 9.3 | 1.0 |

The longest pauses come from as much junk as the throttle lets through, and [on many streams](#what-is-left) they are longer than these. **A third at its full allowance was not run**: that is 8 million messages, which the simulator cannot hold.

## What it costs

The throttle cannot tell mail that all members get from mail that only one gets. Here one member of 25 leaves while 200 streams send messages of 200 bytes. Each figure is the longest wait for an acceptance, from one seed.

| Messages a second | Before | After |
|---|---|---|
| 100 | 0.9 s | 0.9 s |
| 500 | 1.2 s | 1.3 s |
| 1,000 | not run | 1.6 s |
| 2,000 | 1.8 s | **5.4 s**, and in another run the backlog took 13 s |

From about 2,000 a second, more is in flight than the throttle's window, so honest members find each other far, and copy each other. A larger window would bring the junk back: at 1 MiB from each member the pause was about 5 s.
In a simulated `reshape.json`, where sections are not hot, the shorter pause took p99 from 93 ms to 34 (one run of each).
The cure for hot ones would be to show voters the certificates of their last rounds, and to count nothing that a quorum has taken. That has [since been built](bugs/HN4.md), and the figures on this page are from before.

## What is left

These were run, with 25 members on lines of 100 Mbit/s. The first two have since been fixed: see [HN3](bugs/HN3.md) and [HN4](bugs/HN4.md).

- **Junk on many streams pauses mail for 14 s.** Once members were near, a third gave each of them 1,536 empty messages, each on a stream of its own. That fits the throttle, but a record costs far more to copy than one more message. Forks, given in the same way, made it 11 s.
  A larger weight for each record would throttle honest sections, whose messages are also on many streams.
- **One liar slows a busy section for as long as the deadline lasts.** With 63 MiB unread and 500 messages a second, a message waited 11 s. With 100 a second the handover took a minute and the wait was 5 s, or 7 s if the liar also poured in junk.
- What a third forwards is not throttled. Two seconds of large messages made the pause 2.1 s, and an honest message wait 9.7 s.
- The nodes of a tree have no weight. An offer that is never completed left 380 KB on a member's disk, which is not swept until the copying ends, and a member may make one or two each second.

These follow from the code. None was run.

- **A hostile report can add about as much as an honest one**, and only the leader is given it. If the honest ones are as heavy as the throttle allows, that is about 5 MB through the leader's line 24 times, or 9 s at 100 Mbit/s.
- **A third at its full allowance of bytes is 18 GiB.** That takes an hour at 100 Mbit/s, and more than a default disk. Offers are joined only for half of `renewal`, and what is left is moved in the pause.
- **A reserve copies only the leader's snapshot, within its allowance for syncs.** If it takes a seat and the hostile third stays silent, the new key waits until it has fetched the rest.
- **Junk in a section that is absorbing its sibling pauses the sibling** for as long as it takes to copy.
- Receipts, acknowledgements and what a member forwards are not throttled. They count when a member measures how near it is, and not afterwards.
- A stream with over 768 KiB in one proposal waits until the handover is over, and so does the takeover of such an outbox, though its mail may have been accepted. Accepted mail no longer waits ([PT1](bugs/PT1.md)).
- **Each round checks afresh the acknowledgements that a member lacks.** Some hundreds of thousands, each given to one member just before the seal, would take longer than a round, until syncs had spread them.

## What a review broke

Someone who wrote none of this attacked it. Each of these has a test in `internal/protocol/core/throttle_test.go`, and a planted bug.

- **Forks stopped a handover.** A third gave each member 768 forks of its own, and the section was still sealed when we gave up, four minutes later. Each round fetched their evidence from its leader again, and that took longer than a round.
  Evidence that an earlier copy has checked now counts, as it already did for certificates. Forks also weighed nothing in the throttle.
- **One liar kept accepted mail from being delivered.** A takeover had only the member's own share, so an outbox of over 65 KiB waited for the seal, or over 12 KiB if the liar lied to one member alone.
  Such an outbox now uses the window. More junk is therefore taken over, and 68 MiB of it put a handover off for 94 s, where it was 31.
- **One liar could let the key expire.** After a long partition the deadline could lie beyond its life, and the section then needed a checkpoint.
- **Messages that were not stored shut the window.** It reopened only for a new offer, and a member made one only if its tree had grown.

These held. False certificates and bodies among a description's pieces count for nothing (`TestFalsePiecesInAPreviewCountForNothing`). An offer of empty records is refused. A `Release` brings no messages or forks.

## What went wrong

- **We believed that junk was bounded, if loosely, and it was not bounded at all.** A forked outbox counts against no account, and a proposal or a sync could carry a stream together with its fork.
  A voter now empties such an outbox, unless it holds a certificate for it (`TestAForkIsNoWayRoundTheAllowance`). What was accepted always stays ([PA3](bugs/PA3.md)).
- **Emptying every forked outbox dropped mail that had been accepted before the fork**, which an older test caught.
- **Copying from everyone is itself a way to place junk.** A hostile member would offer each of the others something different. We saw that before building it, and it is why an offer is joined only once a quorum has stored it.
- **Honest members filled their own lines.** Each took over the junk in its turn, and proposed 100 MB that the throttled voters refused. 72 MiB took 144 s to hand over. Turns now go by the throttle too.
- **A token bucket was the wrong throttle.** What was left at the seal was its rate times the time that a copy takes, and that time grows with the rate. A window that reopens as a quorum stores what came has no such loop.
- **A little junk was enough if it all came from the leader.** 1 MiB from each member paused mail for 13 s, until members fetched a large closing state from those who had reported it.
- **A late handover is a pause for a sibling that has yielded.** Liars in the absorbing section kept it waiting for over 8 s, on top of 5 s for a hostile leader. That handover now waits a quarter as long for mere claims, and gives a leader only the 2 s of a sealed key. Real junk there still keeps the sibling waiting while it is copied.
- **The first version stalled an honest section at 500 messages a second for over 9 s.** Every benchmark of junk had passed by then. It measured nearness against a snapshot from before the throttle, and counted mail twice.
