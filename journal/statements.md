# Statements in place of idle readers' audits

**Decision.** A reader's own member fetches the other members' word that the mailbox is empty, for all its readers at once. The reader audits only when those statements lapse. [api.md](../docs/api.md#statements) has the rule.

## The problem

[With 100,000 clients](crowd.md#the-whole-crowd-on-real-processes), 78,000 idle readers each opened a `Read` at another member every 14 s. Each took two signatures, two checks and a sync, and on real machines a connection, which then stayed open for two minutes.

An audit gives this bound: each hostile member hides mail for 16 s at most, so a third does for just over two minutes. To keep it, an idle reader must either hold a line to an honest member, or hear from a further member every 16 s.

## Options

Only the last was built. The others' figures are estimates.

| Option | An idle reader costs its section | Gives up | |
|---|---|---|---|
| Audit more rarely | Less, in proportion | The bound | No |
| A light audit, with no record of its pass | A call and a connection every 14 s, but no sync | Privacy against replays | No |
| Witnesses keep a call open, and tell the reader of mail that it has not fetched | No CPU, but nine connections and calls | Nothing, and it is faster | No. That is 576 KiB of the members' budgets for each reader, so a section of 25 holds 1,070. The lab, whose clients share connections, would have hidden it. |
| One call with a nonce at each upkeep, which witnesses answer | A call every 45 s | One liar has 45 s, and not 16 | No |
| One statement that witnesses sign together | A push | Nothing, if the reader can date it | No. Members must agree on a root, and each reader checks nine signatures, or a second round makes them one. |
| **One member's statement, by turns** | **A push of about 500 bytes every 12 s, and a few hashes** | The liar knows whom the reader checks next | Chosen |

## Dating a statement

The reader's member is the suspect, and can keep a statement for later. Honest clocks differ by up to five minutes, so the time on a statement says little.

- **Believing that time** lets a liar hide mail for five minutes from a reader whose clock is slow.
- **A fresh nonce for each statement** needs a call, which is what we set out to remove.
- **Each leaf names the subscription,** by the hash of its pass's signature. So no statement is older than the subscription. The whole panel states once at the start, and each later statement is then at least as much younger as its time says. That needs no state at the other members.

A member whose clock is stepped during a subscription can have one statement pass for younger by that step. The pass ends the subscription within five minutes.

## Whom to audit

Our first rule took any recent statement for an audit. Two liars then cover for each other for good. The second counted distinct members, but still audited the nearest first: liars use their statements, and then their audits, which doubles the bound. [The model](../model/README.md#statements) has both as planted flaws.

The panel was at first only witnesses. An independent check broke that: a liar that leads keeps a message from eight honest members, and passes on their statements until they have repaired. The reader now needs a quorum, which shares an honest member with the signers of any receipt. So each member that lies or lacks the mail hides it for 16 s at most, as with audits.
The worst case is thus the same, but easier to reach. Against audits the liar had to guess which members are nearest to the reader, and here it chooses their order. So the 24 to 48 s that the check measured can still occur. The second row below is from the smaller panel, whose opening was half as large.

## What it gains

`stale-crowd.json` was cut to 140 nodes, 11,700 clients, 9,100 readers and 35 messages a second, without the fork. That keeps the clients for each section. The nodes had three cores, and the load generator a fourth. Figures are for the last 60 s.

| | Seed | Nodes' cores | CPU for a message (ms) | Generator's cores | Calls a second | Syncs a second | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|---|---|---|
| Audits | 7701 | 1.90 | 52.7 | 0.71 | 1,260 | 1,010 | 818 | 2,699 |
| Statements | 7701 | 1.31 | 36.4 | 0.50 | 490 | 470 | 664 | 1,332 |
| A quorum's, with longer batches, on a busier host | 7702 | 1.36 | 39.9 | 0.58 | 610 | 340 | 770 | 1,905 |

Half of the remaining calls are checks of the key, since a section hands over about once a minute here. The slowest 1% mostly wait for handovers.
In the simulator's `steady`, a message takes 51 frames and 3.07 calls, where it took 54.4 and 3.97.

## What is left

- A reader with unacknowledged mail, or one that would salvage, audits as before.
- Each subscription is opened again when its pass expires, with a sync.
- The TypeScript client still pings its member every 7 s, which takes the node no turn. It changes members every 240 s, where it did every 30.
