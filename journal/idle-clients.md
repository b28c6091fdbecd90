# Idle clients in an overload

**Decision.** An idle client does nothing more because its section is slow than ask one further node every 8 s. Its member asks for statements sooner under load, so that it need not audit.

## The problem

[The whole crowd collapsed](crowd.md#the-whole-crowd-with-statements), and left only its lines of progress. We suspected what idle clients do after a handover.

We counted each call by the function that made it, in the simulator. The workload was `stale-crowd.json` at a ninth: 140 nodes, 11,700 clients of which 9,100 read, 35 messages a second, 100 links and no fork. The command was `lanternet-lab sim FILE --until 90s --cores N --cores-from 1ms`.

**The suspicion was mostly wrong.** After a handover an idle client makes one call, for the link and the census, and keeps its subscription. With three cores, 48% of all calls were the pings at an upkeep, and 36% were calls for keys. Removing those pings saves only 4% of the nodes' CPU.

**The harm is in what they do once the section is slow.** With 0.7 cores the network kept up for a minute. Then a wave of upkeeps met a handover, and the last 10 s had 14 receipts for 26,000 calls:

| Calls | Cause |
|---|---|
| 9,400 pings | A check of the key had timed out. That demoted the client's near member, so it looked for another among all 25. |
| 8,700 audits | Statements were over 4 s late. Each audit takes a sync. |
| 5,000 calls for the key | The same timeout began a race, which asks a further node every 0.4 to 1 s. A quarter went to seeds and anchors, which must route them. |

## The changes

Each row adds one change to the row above. Each figure is from one run, in which 3,148 messages were sent. Calls are those of the last 80 s or so.

| | Receipts, with 0.65 cores | Calls | Receipts, with 0.6 cores | Calls |
|---|---|---|---|---|
| At 16816792 | 1,986 | 121,000 | 1,816 | 120,000 |
| An upkeep does not ping the best member | 2,183 | 41,000 | 1,988 | 82,000 |
| After a timeout it asks one node at a time, and demotes its member only if another is prompt | 2,272 | 28,000 | 1,998 | 43,000 |
| The first upkeep comes after 11 to 45 s, and not 34 to 45 | 2,375 | 28,000 | 2,234 | 28,000 |
| Statements are 12 s apart less what the timeout has grown by, and at least 6 s | 2,786 | 20,000 | 2,392 | 20,000 |

With three cores the calls fell from 49,000 to 25,000, the nodes' cores from 1.00 to 0.96, and the p99 after 30 s from 1.36 s to 1.22 s.

- **The ping was redundant.** The same upkeep calls that member for the key, unless a statement or an audit has just named the key.
- **A reader's rule is unchanged:** it audits after 16 s without a statement. So a member hides mail for no longer.
- **The price** is that an idle client gets past each further silent node in 8 s, and not in under one. A hostile member could always hold such a client up for longer, by saying that nothing is new. Any other need of the key turns the race back into a quick one.
- **The spread helps only clients that start together.** The lab starts the whole crowd over 47 s.
- **The TypeScript client needs none of this.** It checks its key every 30 minutes, and measures no members.

## What was tried and dropped

- **Slower hedges alone** changed nothing with 0.7 cores, once the pings had gone: no check timed out there. We measured them only together with the rule on demoting.
- **Asking a further member if one states between two keys.** Such a member calls no mailbox empty. But with 0.65 cores there were 576 audits either way.

## On real processes

One run at 0a74cc0e had a twentieth of the size: 60 nodes, 5,000 clients and 15 messages a second. It passed. Its two cores were shared with other work, so its times say nothing.
In the profiles of all nodes, the clients' calls took 13% of the CPU, their sends included, and `Prove` within the protocol 3%. No part of the generator took more than system calls, at 15%, and signatures, at 14%.

## The whole crowd

It passed once, at e448849d with seed 9303, on 32 cores: all 26,881 messages had receipts in time, and were read once and in order. [The report](idle-clients-report.txt) has its course.
After the first 30 s the p50 was 859 ms and the p99 4.0 s, where the aim is 1 s. A message took 44 ms of CPU, and the cores were a little over half busy. What sets that p99 was not traced.

## What is left

- With 0.55 cores the network still falls to a receipt a second, at 770 calls a second, and 6,400 audits in the run.
- A member that joins a panel is of no use to older subscriptions, which cannot date its statements. Its turn costs each of them an audit. A run of 90 s never reaches that turn.
- A reader's start takes a quorum read and a quorum's statements. At 1,000 readers a second, that is the 16 cores before any mail.
- The spread gave two of the simulator's seeds another run, and both then failed for reasons of their own. With `--users --seed 7` a flush never ends, since a restore has lost the section's list of devices. With `--seed 6457` mail is late, since a question waits 15 s for a silent member of a busy section. Both show at 0a65d826, and neither does there without the spread.
