# What a node pays for many sections

**Decision.** Work that grows with the number of sections is done in short steps, and its results are remembered for as long as they hold. Every section's newest key stays in memory.
[Following links](following.md) is the other half of this.

The figures are single runs on a busy machine, by `go test ./internal/protocol/table -run '^$' -bench 'Growth|Walk$' -benchtime 1x`, unless they say otherwise.

## What grew

| With 8,192 sections | Before | Now | How |
|---|---|---|---|
| Pruning the archive | One turn of 1.5 to 3 s (calculated) | Steps of about 5 ms of CPU, 100 ms apart. The longest took 38 ms, with its commit. | A mark and sweep with a cursor. The roots are marked again before each step, since the node may have come to follow other sections. |
| A newcomer's page of the table | 1,024 keys in a turn | 256. The longest took 38 ms. | It takes four times the round trips. |
| Looking for entries that are due | The whole table | About 1,000 entries, drawn by lot | |
| Joining an entry to the table (2,048 sections) | 113 to 200 µs | 56 to 72 µs | One update of the tree for a whole certificate. |
| Admitting a key that is two links on, at each member | 100 to 300 µs for nearly every message | That, once for each key and handover | It was remembered for 10 s, which is enough only in a small network. |

The last row was unexpected. An earlier benchmark had its store in memory, and no run on real processes had enough sections to miss the memo.
At some 50 members for each message, it would have cost more than the links themselves.

## What was left as it is

- **Keys take 1.2 KB of heap each:** 2.4 MiB for 2,048 sections, and 10 MiB for 8,192. Leaving distant rosters on the disk would save three quarters of that, and cost a read at every member for every message.
  Nodes that were seeded with 1,543 sections, and had no peers, took 40 to 48 MiB, of which 16 were their own share.
- **The archive takes 1.4 KB for each link,** and keeps one for 12 to about 20 hours. That is up to 100 MB for 2,000 sections, and 400 MB for 8,000 (calculated).
- **A lone link takes 0.6 to 0.7 ms,** of which about 0.45 is its signature: 21 points to decode, and a sum of their multiples. Links come too seldom to share a batch, and the curve's library takes no hint of a point's coordinates.
- **Sections still vouch for every neighbour's new key,** though few trails are now needed. Vouching on demand would add an exchange at each hop, just when a partition heals.
- **A pruning holds a mark for each ancestor of the followed keys,** which grows by about 200,000 a year at the target (calculated).

## Stale sections

These are 400 real nodes on three cores, at 28 messages a second, with half of their 13 sections 400 links behind ([CO4](bugs/CO4.md)).

| | The slowest receipt | p99 from 40 s | From 50 s |
|---|---|---|---|
| Before | 71 s | 37 s | 28 s |
| With the two changes below | 36 s | 5.4 s | 1.1 s |

We had guessed at repeated walks, and the time for signatures left no room for any. Those were under a third of a walk, and reading the archive was more.

- Each new link was looked for in Pebble several times in vain. The store's filter now covers the archive, which took a chain's check from 64 ms to 50 in a small store.
- A signer read the whole chain again, just after checking it. The verifier now remembers where a run of links began, and the table's walk jumps there: 12.8 ms became 0.4.

Signatures are now three fifths of what is left, so little more can be had this way. A section could check each link at only a third of its members and one more, which would halve that. It could also skip the certificates of expired keys, which prove nothing. P1 allows neither as it is written.

## A run that outlasts its keys

`make lifetimes` has 130 real nodes, with keys and tickets that last four minutes. The first try had all nodes at one address, which earns one ticket at a time, and was stopped.
With an address for each, all 1,648 messages arrived in time, through 180 handovers, 407 tickets, 260 prunings and 60 refreshes of a table. It showed nothing to mend.

## A loss of 4% of the machines

[Evictions already wait](../internal/protocol/roster/evictor.go) for a time that shrinks with the section's margin. The question was whether that spreads them enough. The runs are simulated, with `vm2`, the stand-in's steady churn and a twentieth of its mail.

| 300 machines, 477 sections; the loss is at 20 s | Before the evictions | Their first 20 s | The next 80 s |
|---|---|---|---|
| New keys a second | 0.2 | 1.6 | 1.3 |
| Links received by all nodes, a second | 380 | 1,180 | 1,720 |
| Cores of all nodes | 12.2 | 16.4 | 14.2 |
| The worst p99 of any 10 s (ms) | 931 | 868 | 877 |

So 340 handovers (calculated) took minutes, and mail did not notice. With a partition afterwards, all 37,497 messages passed. The median node ended with 65 connections, and the busiest with 288, which is the limit. Nothing was changed.
[The forecast](forecast.md#the-faults) has 1.29 new keys a second on 260 real machines, which measured 1.27.

**1,000 simulated machines have no verdict.** The run was stopped at 80 s for memory, at 24 GiB, and an interrupted simulation then left no report. At every 10 s, through the loss and 30 s of evictions, under 0.6 s of mail was in flight.

The anchors' work grows with the sections, since every leader asks them for its key's inclusion every few minutes. Neither run measured it by itself.
