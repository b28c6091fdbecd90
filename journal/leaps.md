# Leaping over a long chain

## The problem

A section that has been out of touch with another checks every link since, at about 19 of its members. With 400 nodes on three cores and 400 links, the slowest receipt took 81 s ([CO4](bugs/CO4.md)). The certificates on those links prove little, since the attacker is assumed to hold every expired secret. What the walk adds to the trails is that the new key descends from the old one, and that a forger must have old secrets.

## What a leap rests on

| Rule | A false key takes | With the anchors down |
|---|---|---|
| The walk | Old secrets, and two captured sections or most anchors | Works |
| A hash path and two trails | **Two captured sections** | Works |
| A hash path and the anchors' word | **Most anchors** | Walks |
| **A hash path, the anchors' word and one trail** | Most anchors and a captured section, or as for the walk | Walks |

A prototype had the second rule. It gives up a defence for nothing that the anchors cannot supply, so we took the last. [The model](../model/README.md#leaps) has the two middle rules as planted flaws.

## Where the commitment to the ancestors lives

| Option | Signed and stored formats | Keys that exist already | Who answers for the commitment |
|---|---|---|---|
| In each key, derived from its link, as in the prototype | Keys, and so vouches, receipts, clients' chains, TypeScript, both checkers and every vector. A link must say where the new format starts. | No leap from them | The anchors and the trail |
| In the state that a key names | The closing state | The section computes it | The section alone |
| In the anchors' signed root, from the first key on | None | Each anchor must first fetch every section's whole history | The anchors |
| **In the anchors' signed root, from wherever each anchor began** | None | As far back as the anchors' archives go | The anchors |

A leap needs the anchors' word anyway, so the commitment can ride on it. A key's origins fix its ancestry already, as a hash chain, and the *past* is the same ancestry as Merkle trees. Each tree covers an aligned run of generations. So anchors that began at different links still make the same subtrees, one path serves them all, and each signs for exactly the links that it has checked.
No key, link, vouch, receipt or proof for a client has changed, and there is no migration. The archive has two new kinds of record, which are both derived. Clients never leap, since their section's table already spares them the walk.

What that loses against a commitment in the key: the trail does not cover the path. So most anchors alone can tell a node that was misled earlier that the real key descends from its false one. It then returns to the real branch without a report, where a checkpoint would have had one made.

A merge adds the other side's trees to the past. The last 48 are kept, which is about four merges. A verifier from before those walks.

## The prover

The prototype walked back over every link to find a path: 0.1 ms at 400 links, and 60 to 80 ms at 4,000. Now each member stores the past of every sixteenth key of its section, about 25 bytes for each link, and indexes in the background once it holds the history. Each tree names its last key, whose past has that tree's subtrees. So a path takes one stored past for each level.

## How the anchors' word travels

| Option | An anchor's load | Cost when nobody is stale | Verdict |
|---|---|---|---|
| Each stale verifier asks | Grows with the verifiers | None | Fails exactly when it is needed |
| The whole tree is pushed from neighbour to neighbour, halved at each hop | One send for each neighbour | 0.6 MB from each anchor every few minutes, at 8,000 sections (calculated). With a hostile third, one member at each of 7 hops loses 94% of it, so each hop needs many copies. | Not built |
| **A section asks for its own key's inclusion when it is first asked for a leap, and passes that on** | At most a few questions from each section in 2.5 minutes | None | Chosen |

The inclusions then travel with the answer, through the relays and from member to member. In a test, 360 askers in 12 minutes cost each anchor 6 questions.

## What failed

- **Anchors that are as stale as everyone.** They must walk, and until they have, nobody can leap. In `stale-sections.json` they are, and they began only when first asked, on cores that were full by then. In the simulator 39 of 1,217 messages had a receipt after 30 s. Longer waits for the anchors gave 126 of 812 after 20 s. An anchor now fetches its expired keys as soon as it starts, and all 780 that were due had theirs. If load and stale anchors meet at the same moment, the network is still as slow as without leaps.
- **A wait of 3 s for silent anchors** outlasted the asker's timeout, so it got the chain twice. The wait is now one timeout on a calm machine, and none if the anchors refuse the connection. A question that has waited too long gets no links.
- **A chain longer than the pool of candidates** lost its first links at an anchor, and with them its past. The past is now derived as links are checked. For the same reason a walker now remembers where such a chain began, and no longer fetches it a second time, backwards, before it signs for the table.
- **The prototype refused to leap for a verifier that held a false branch,** so that the real links would show the fork. Any holder of an old key could then force the walk. Now the leap carries the first link, and a branch from further on is shown to its section.
- **A member that had a key from the table fetched the whole chain backwards** for a fellow whose first questions had timed out. Only real processes showed that. It took a quarter of the cores long after the catching up, and 632 KB for each message. Without it a message took 151 KB.

Nothing could be deleted. The walk, its pages and its scouts all remain for when the anchors are down.

## Figures

`go test ./chain -run '^$' -bench 'Leap/.*(prover|verifier)' -benchtime 50x`, on one core of a shared host. The section has 25 seats and is 7 hops away, and two anchors' roots each have 8,192 keys.

| Links behind | Prover | Verifier | Bytes |
|---|---|---|---|
| 400 | 0.29 ms | 1.7 ms | 10,844 |
| 40,000 | 0.40 ms | 1.6 ms | 11,198 |

`BenchmarkNextLink` has one link of that section, which is what renewing the table costs a member. The host was busy, and the verifier's cache of members' keys was empty.

| Confirmed by | Verifier | Bytes |
|---|---|---|
| A trail | 2.7 ms | 7,262 |
| Signed roots, until [a checkpoint took their place](keys-with-mail.md) | 0.67 ms | 1,282 |

The runs below are `stale-sections.json` with 1,000 links, at 43 messages a second for 60 s, from 1,000 senders to 1,000 recipients. The 400 nodes have three cores. Times are to a receipt.

| Simulated, with `--cores 3 --cores-from 1ms`, seed 6601 | p50 | p99 | Slowest | Links taken in | Verdict |
|---|---|---|---|---|---|
| 252d2197 | 149 s | 224 s | 245 s | 2,867,391 | 2,472 late |
| Leaps | 0.89 s | 2.3 s | 5.7 s | 2,504 | Passes |
| Leaps, with the anchors killed at time 0 | 160 s | 222 s | 237 s | 2,802,799 | 2,466 late |

On real processes the load generator shared the three cores, and the host was busy. The builds with leaps are from successive commits.

| Real | Seed | p50 | p99 | Slowest | Verdict |
|---|---|---|---|---|---|
| Nobody stale | 6601 | 1.2 s | 3.1 s | 4.7 s | Passes |
| 252d2197 | 6601 | | | | 489 of 2,502 had receipts after 250 s, when it was stopped |
| Leaps | 6601 | 1.4 s | 17 s | 21 s | Passes |
| Leaps, with three ordinary nodes frozen | 6601 | 1.2 s | 7.7 s | 16 s | Passes |
| Leaps | 6602 | 1.3 s | 14 s | 29 s | Passes |
| Leaps | 6603 | 1.2 s | 6.0 s | 8.9 s | Passes |
| Leaps, with the anchors frozen | 6601 | | | | 406 of 2,502 after 257 s, when it was stopped |
| Leaps, at the file's own 100 a second and 30,000 identities | 6604 | | | | 1,465 of 9,118 after 170 s, when it was stopped |
| Leaps, with [mail at 40 ms](guesses.md) and [checkpoints at hand](keys-with-mail.md) | 6601 | 0.97 s | 8.6 s | 15 s | Passes |
| That, and an anchor leaves its petitions to another member | 9211 | 0.75 s | 3.9 s | 5.0 s | Passes |

The last two had the generator on cores of its own, and are `stale-leaps.json`. An anchor walks, so it had no leap to pass on, and all who signed its petition walked too. That was 48,032 links in a run, where there are now 1,665, and most of the cost of the `Tell`s.
What is left takes about 5 s of CPU: half for the leaps, and half for a table certificate for each pair of sections, which all members check. Certificates for several keys at once would save most of the second half. The simulator, whose cores are not full, has a p99 of 2.9 s in the first 20 s, since each end of a message takes a routed leap and then a petition.

The target, a p99 of 2 s, is missed. A message takes 35 to 48 ms of CPU, so these cores cannot carry 100 a second at all. The tail is in the first 10 to 20 s, when each section's quorum leaps and certifies for every other.
The anchors are stale in this workload too, and walk while the network starts, before time 0.

### Anchors that are late

With seed 7711 that workload collapsed. A shorter run with logs showed two anchors still behind at time 0. They had all the links, but their answers had come without enough trails, since the sections had only just started. They then waited out a timeout of up to 25 s, which they had set while the cores were full. Until most anchors have a key, sections walk.
An anchor that lacks only trails now asks again at a calm machine's pace. We take that for the cause of the collapse, whose own run kept no logs.

| Real, `stale-leaps.json` | Seed | p50 | p99 | Slowest | Verdict |
|---|---|---|---|---|---|
| Before | 7711 | 30 s | 80 s | 85 s | 1,324 late |
| Before, for 20 s | 7711 | 1.0 s | 12 s | 15 s | Passes |
| With the change | 7711 | 0.64 s | 2.7 s | 3.8 s | Passes |
| That, and the longer batches for busy machines, on a busier host | 7712 | 1.0 s | 5.4 s | 11 s | Passes |

**The aim of 2 s is still missed,** and in the last run also after the first 10 s. The petitioner could send its leap with `AskEntries`, which would save a round trip. But members that have leapt would get its first link again, against P5, so that was not built.
