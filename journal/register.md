# The register: sections that come back without a person

**State.** Built, in `internal/protocol/register` and `registrant`, with [four models](../model/README.md#the-register). [The peer protocol](../docs/peer-protocol.md#the-register) has the rules. Numbers are for 25 seats and four anchors, but moves in the end of one key are counted at 13 seats. What is marked *argued* is in no model.

**Decision.** The anchors record each key's one successor before its members sign it. They then know whether a key has a successor, so they can revive a stalled key of any age, or refound it. The network file chooses, and the register is off by default.

## The problem

A section that is off for over five hours waits for `lanternet rescue` ([K26](bugs/K26.md)). So does one that has lost its quorum ([KN11](bugs/KN11.md)), and one whose members restart beside over four dead ones ([BJ6](bugs/BJ6.md)). A volunteer network has nobody on call.

Suppose that a link from K can be accepted though no lasting witness has heard of it. In one run K gets such a link, and its members leave and later show the witnesses another. In a second run K only stalled, and its honest members show that other link. The witnesses see the same, so to heal the second run is to fork the first. A witness must therefore hear of every link first.

| Option | Verdict |
|---|---|
| Anchors revive a key if they know no successor | Forks when they have missed a link (14 moves). |
| Anchors refound once a lease is over | Forks likewise (14 moves). |
| Neighbours as witnesses | The same outage expires their keys (argued). |
| Each anchor signs the first successor that it sees, at any age | Two against one deadlocks. They need an agreement. |
| A restarted member waits only 10 s beyond a quorum | As a prototype it turned a wait into a wrong answer in four tests of `core`, and one forked a key. Left out: every check after a restart stays. |
| **A register, and refounding at expiry** | Chosen, as an option of the network. |

## The price

- Once the anchors have been away for five hours, all mail stops until they return. A section that had sealed stops at once. Nobody joins, leaves or is evicted meanwhile.
- Whoever gathers a quorum of a *stalled* key's secrets can choose its successor, though not fork it. Without the register, the secrets of any expired key are harmless.
- Two hostile anchors of four can fork a key.
- A refounding goes on where a restarted member would wait. With over four liars it can lose a receipt. Readers are told, by `refounded`.
- A section whose disks were all rolled back within one key's life is revived with what they hold. No person is asked.

**Which network should choose which.** One whose operators can be reached within a day should leave it off, since its anchors are then no single point of failure for mail. One with nobody on call, and four anchors at different providers, should turn it on. With fewer than four, the loss of any one anchor stops all mail within five hours.

## What was cut from the second design

| The second design | As built | Why |
|---|---|---|
| The anchors run an agreement for every link | For a live key each anchor *holds* the first statement, in one round trip. Only an expired key gets a *hearing*. | A live key's members decide one statement, so nothing can split the anchors. An anchor that holds a statement prevotes for no new rival, and one that has voted holds none, so the two ways meet safely. It saves three hops in every handover, and a dead anchor's turn in every fourth. |
| The leader shows the members' precommits | Members sign an *intent* for the statement. | A precommit is for the whole proposal, of up to 2 MB, and the anchors would need the census and the rule of succession. It costs one hop. |
| A record in the root names a revision, and each `Ready` its sender's | The key has a `register`, and a link can rebind it. | Whoever holds a key sees whether it is bound, with no path. Ordinary links are as long as before. |
| Keys are enrolled | An anchor serves any bound key that it has accepted, or that a statement in its book makes. | A bound key has no link without an entry, so there is nothing to enrol. |
| Old anchors close, and new ones agree on a copy | A key stays with the anchors that it names, and its successor names the new ones. | Nothing is copied, and no handover waits. The old anchors must run until each section has handed over. A renewal of the file changes nothing. |
| `register_from` abandons a register | The existing `retires` does, in a revision with other anchors. | One field fewer. |
| A refounding seats reserves and newcomers, and lists the dead up to `min_seats` | It keeps those that ask, as a rescue does. The next handover seats the reserves, or asks to merge. | Thirteen survivors heal, where it took fourteen, and no verifier's rule for a refounding changes. **The cost:** eight liars are 8 of 13 and not 8 of 20. They are no quorum either way, and over a third either way. The model's claim was that they are under half, and is now that they are no quorum. |
| Members demand the yield's entry | They demand the anchors' word that they hold the yield. | It also serves for a sibling that is not bound. |
| An anchor checkpoints only a registered child | Checkpoints are as before. | An anchor accepts a key only by a link, and a bound key's link has an entry. |
| Each anchor probes the absent | Members sign that they are stalled, and anchors pass those words on. | Liars that each asked one anchor would keep the anchors' lists apart for ever. |
| An anchor with a lost disk is faulty until it has copied | The same, and nothing waits for the copy. Before it votes, a hearing gives the others 1.5 s to show an entry. | To wait for all would let one dead anchor stop every revival after a power cut. |

## Figures

| What | Without | With | How |
|---|---|---|---|
| From the seal to the link, mean of six handovers at 25 seats, for three seeds | 0.60, 0.69, 0.57 s | 0.87, 0.98, 0.79 s | `TestTheRegisterAddsUnderHalfASecondToAHandover`, with frames of up to 150 ms |
| 8,000 live keys at once, at the busiest anchor | | 5.1 s of one core | `BenchmarkAllSections`, with real signatures. It has no TLS handshake and no disk. |
| 8,000 expired keys at once | | 14.1 s of one core | The same |

The pause grows by four hops: the intents, the claim, the signatures and the entry. A section that yields waits for two handovers, and for the anchors to hold the yield. That was not measured.

On real processes (`make healing`), with keys that live for 90 s, from the healing to a new letter's receipt, in four runs:

| Script | Fault | Seconds | The cure |
|---|---|---|---|
| `a1` | All are off for 110 s | 6.1, 0.5, 5.9, 5.7 | Revived |
| `a2` | Three of seven are paused for 110 s | 3.0 each time | Revived |
| `b` | Twelve of 25 die | 128, 129, 126, 128 | Refounded 30 s after the expiry |
| `c1` | Nine of 25 lose power, and four return | 115, 116, 114, 115 | The same |
| `c2` | Six of seven return, beside a stopped neighbour | 86, 87, 85, 85 | Revived at the expiry |

The scripts first demanded that a drain exits with 0. After a refounding it exits with 6, since that is how the reader is told. So `b` and `c1` now demand that, with its reason, and every letter in order as before.

With the default lifetimes, in the simulator, a revival takes 5 s and a refounding about 13 minutes. 64 sections that were all off revive within 10 s.

The stand-in in the simulator, scaled to 1,250 nodes, one run each way. Both pass, with a receipt in time for each of 97,277 messages. It was not run at full size, nor on machines.

| | Without | With |
|---|---|---|
| p50 and p99 when quiet | 478 and 778 ms | 478 and 778 ms |
| p99 in the waves of joins and leaves (23 links) | 1,267 ms | 1,456 ms |
| p99 of the whole run | 1,625 ms | 1,358 ms |
| Processor time for a message | 27.7 ms | 27.5 ms |

The first run with the register failed, because the lab's checker left a key's `register` out of its hash. The checker was mended, and the run repeated.

Without the register, `lanternet-lab sim` gave the same trace as before for ten seeds, and for two of `--turmoil`. With `--register`, seeds 61 to 110 pass. Its draw has liars and old-key attackers, but no revision.

### The simulator's deadline

At first the outage of one anchor restarted every message's 30 s, and too few anchors stopped the time of every section. So the check could not see mail wait for anchors that it did not need. It now excuses only a section whose key has expired, or that has no quorum of unsealed members, and only while too few anchors are at work (`TestTheAnchorsExcuseOnlyASectionThatNeedsThem`).

Seed 94033 at 5d8dbc8e failed by the checker's fault. It waited for a refounding, and 6 ms after the link demanded that every anchor had the new key. Anchors and neighbours now have P4's 30 s for that. The seed then passes at that commit, and `TestTheRegisterRefounds/FarFromTheAnchors` is its script.

Of 50 fresh seeds, two then failed. One is [HG74](bugs/HG74.md), which the wide deadline would have excused for want of anchors. In 95071 the faults ended while a restarted section waited for dead members. The checker waited for a refounding only if a quorum was lost, and so took the key's expiry for a fault. It now waits in both cases (`TestTheRegisterRefounds/RestartBesideTheDeadAsTheRunEnds`).

## What the search found

| Claim | Holds while | One beyond |
|---|---|---|
| No fork | at most 16 lie | 17 fork the key |
| A handover loses no receipt | liars and unnoticed old disks are at most 8 | 9 lose one |
| A refounding loses no receipt | those and the absent are at most 16, so always with four liars | five liars and twelve absent lose one |
| It heals | 17 honest members answer; or 13 do, and the honest are a quorum of the new roster | 13 absent or silent need people |

The first design had the link and the refounding, and one paragraph on revisions. It failed in these ways. The mends in the first five rows gave the second design, which [was cut down](#what-was-cut-from-the-second-design) before it was built.

| The first design | Counter-example | Mend |
|---|---|---|
| The new anchors copy a threshold of the old | They copy. The old anchors, still running, register a refounding. The new ones register another successor (11 moves). | Close before reporting. |
| What is copied is certificates | Two honest anchors sign, and only the liar has the certificate. No report has the entry (11 moves). | Report what was signed. |
| A statement is valid if its parent is a registered key | The register is turned off. The last entry's child links unregistered, and expires. The anchors know no successor, and register a rival (13 moves). | The parent must be bound. |
| The same | The register is turned on, and no key's successor is ever valid. To take any key whose links verify lets leaked secrets fork its parent (7 moves). | Enrol live, confirmed keys. |
| A takeover always copies | The old anchors are lost, and no bound key ever links again. | Abandoning. |
| An absorption is a statement like any other | A captured asker signs a yield, and registers a change. The anchors then certify two owners (6 moves). If only the anchors check, the honest sibling seals for a statement that cannot be registered, until its key expires (4 moves). | Members demand the yield's entry. |
| It relied on the bounded wait | Members that restart beside the dead never ask, or wait again under the refounded key. | They ask while they wait, and go on without the rest ten minutes after they have copied a quorum. |
| Over a third may ask for a refounding | With 16 absent, one liar hides a receipt. | A majority. |

The majority has a cost: liars that fall silent count as absent. Four of them and nine dead members need people, where a third would have healed.

## What an attack on the code found

All three were inside the assumptions, and in no model.

| Fault | Mend |
|---|---|
| A held claim replaced the last entry at its prefix, and only entries were copied. So a restored anchor copied nothing for a section that had stopped in a handover. After restores in turn, all four signed a rival for the key before. | A record without an entry keeps the one before. |
| Two honest anchors and a liar made an entry that no anchor was shown. One of the two was restored and copied the others, and then voted for a rival. That is the second row above, which came back when the design was cut down. | An anchor that is copied repeats each record without an entry: it sends the claim, or resumes the hearing. |
| In a network without the register, one hostile leader could have a link signed that rebinds from none to none. Released clients cannot read it. | Members refuse a rebinding that changes nothing. |

## What the models leave out

- The members' agreement is ideal, and so is a hearing but for its first polka. Only the model of the entry gives anchors clocks of their own.
- The four models are searched apart. No run has a merge and a revision together, two revisions in a row, rival revisions, a split, or a refounding of a refounded key. The simulator's scripts have splits and merges, and its random draw has no revision.
- With eight liars, a refounded roster is over a third hostile until newcomers dilute it.
- A rescue beside the register is not modelled. An anchor puts an ordered refounding of a bound key to the same hearing. `lanternet checkpoint` signs with the anchors' keys by itself, and so passes the register by.
- Anchors whose keys are stolen can plant an entry of a late generation, which the others keep. That section then needs other anchors, or the register turned off and its anchors retired (argued).
