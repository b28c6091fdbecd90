# Junk in a handover's pause

**Decision.** The allowance for mail that awaits its receipt stays large, because no size of it would keep the pause under 5 s. Only the way round it is closed: a
member no longer keeps forked mail that a proposal brings. **The goal of 5 s under junk from a hostile third is missed, even under one member's, and a third can come near P4's 30 s with under 1% of what it is allowed.** The cure belongs in the handover, and is not built.

## The problem

[The closing state](closing-state.md#the-pause) takes everything in a quorum's reports, since any of it may have been certified. Whatever members hold and the leader lacks is copied while mail waits.
We had planned to bound what a voter holds *uncertified* for each coordinator, and had measured the pause with lines of unlimited speed.

`BenchmarkPauseUnderJunk` in the simulator now limits what each node can send. The section has 26 members with one priced core each, and a round trip takes 100 ms. The junk is
placed just before a member leaves, and the attackers send no reports. Each figure is the longest time without a quorum that signs, in seconds, from one seed.

| Junk | In all | 1 Gbit/s | 100 Mbit/s |
|---|---|---|---|
| None | | 0.5 | 0.6 |
| One member gives each other its own 1,024 empty messages | 25,600 messages | 1.6 | 4.0 |
| Eight give each honest member its own 64 | 9,216 | 1.1 | 4.6 |
| Eight give each its own 1,024 | 147,456 | 5.0 | **7.9** |
| Eight give each **a single message** of 64 KiB | 9 MiB | 2.6 | **6.1** |
| Eight give each 8 of those | 72 MiB | 4.5 | **26.2** |
| One member gives each other 32 of those | 50 MiB | 4.8 | **5.8** |
| The next eight leaders miss 16 MiB of mail **that has its receipts** | 16 MiB | **5.6** | **6.0** |
| The same with 64 MiB | 64 MiB | **11.9** | **13.3** |

These are not the worst. A voter takes 30,000 messages or 192 MiB on each of a member's two accounts, which is 59 times the fourth row's messages, and 6,000 times the fifth row's bytes. That was not run.

## Options

| Option | For | Against |
|---|---|---|
| A small allowance for each coordinator, from which mail is struck once its certificate is shown | It is simple, and bounds all but the last two rows. | The least that lets one large message through is the fifth row, which misses. And 10,000 messages a second need about 2,500 in each round trip. |
| A large allowance for the voter's leader alone, or one that is earned by certificates | A hot section keeps its rate, and a third gains little over one member. | Any member can lead, or earn. It then places 18 different copies of the hot rate's allowance, so the pause is about 18 rounds of a full section. A cheating sender's rival messages fill an honest leader's account, as no certificate ever comes. |
| Leave out of the closing state what only one report has | No junk is copied. | It loses accepted mail, as [the model](handover-model.md) shows. |
| Before it gives its Ready, each member copies all the others, and from then on takes only a trickle from each coordinator | It is the only one that covers the last two rows, and it refuses nobody between handovers. | Every handover pays for 600 comparisons, and a hot section is slowed while they run. Hostile members can draw them out, so they need a limit, and the handover's model must be extended. |

The last two rows decided it. A coordinator needs only 17 voters, so it can leave eight honest members out, and they learn nothing until their next sync. No allowance counts that mail. So the first two options would
have added a message, pacing and a new way to refuse an honest leader, and the worst pause would have stayed. The last option is the one to build. None of the four was built, so only the table above is measured.

## What went wrong

- **We believed that junk was bounded, if loosely, and it was not bounded at all.** A forked outbox counts against no account, so that a cheating sender cannot fill an honest member's. But a proposal could carry a stream
  together with its fork, and the messages stayed and went into the closing state. So could a tree in a sync. A voter now empties such an outbox, unless it holds a certificate for it, and a sync takes the fork without the messages
  (`TestAForkIsNoWayRoundTheAllowance`). A member can still have its account cleared by showing the forks in a later sync or objection, and the messages then stay.
- **Emptying every forked outbox dropped mail that had been accepted before the fork**, which an older test caught. And an emptied outbox first objected that it was merely behind, so the coordinator was not shown the fork.
