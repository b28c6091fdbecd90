# Splitting membership, and why three detectors and three collectors remain

**Decision.** `Membership` is split into nine packages, with no change of behaviour. The three judgements of peers, and the three collectors of signatures, stay apart.

## The problem

`Membership` had 257 methods in 30 files. Any of them could write any of the 58 fields of `term`, and a `fellow` mixed four jobs: probing, roll calls, rollback counters and renewals. No rule but the proposal's could be tested without whole nodes. Two queries were called only for their side effects.

## The split

Imports point down this table.

| Package | Owners | What it was called |
|---|---|---|
| `membership` | `Membership` (the order of events, and a term as far as serving), `Pads` | |
| `handover` | `Handover`, `Schedule`, `timeouts`, `fetcher`, `preparer`, `sealer`, `reports`, `drafter`, `proposer`, `reviewer`, `linker` | closing, gathering, allowance, delay |
| `roster` | `Roster`, `Candidates`, `RollCall`, `Evictor`; `Joiner`, `Leaver`, `Recall` | knocks, indulgence, called back |
| `handoff` | `Giver`, `Taker`, `Successors`, `Sweeper` | estate, bequest, heir, shed |
| `merge` | `Merge` | |
| `recovery` | `Disk`, `CatchUp`, `VoteCheck`, `KeyCheck`, `Rollback`, `Counters`, `Renewals` | doubt, innocent, qualms, inquest, Forgot, marks, plea |
| `health` | `Detector` | fellow, absent, deaf, lap |
| `successor` | `Proposal` | |
| `term` | `Term`, `Standing` | |

The largest type is `Membership`, with 37 methods. Peer messages keep their names, such as `Marked` and `Bequest`.

Most calls that went upward became results: `AddLeave` says whether a notice is new, and its caller consults the schedule. Three small interfaces remain, where a timer or a deferred message starts the call: `handover.Host`, `roster.Host` and `health.Rider`.

**What is still shared.** `Standing` is one record on the disk, so splitting it would have changed a stored format. `Term` has the phase, the agreement and the link, which nearly every owner reads. Their comments say who writes which field, and the compiler does not enforce that. `repair` still has four callbacks that `membership` sets.

**The price.** The code grew from 5,540 to 7,500 lines, mostly by constructors, imports and lines kept within 120 columns. A node in a section of the real size holds about 7 KiB more, since four owners each keep a map of its peers.

## How we know that nothing changed

- The simulator's traces are the same for seeds 1 to 4, each plain, hostile and in turmoil.
- The tests of `core` reach rarer paths, so they were run before and after with a digest of each of their 25 million turns: the time, the next wake-up, and each frame's recipient, length and durability. Of 685 tests, 683 gave the same digest. The other two, and the fuzz seeds, also differ between two runs of one build.
- The 105 planted bugs of the package were rewritten for the new code, and all compile. 35 were run, and all were caught.

A wrong guess: the first digest hashed the frames' bytes, and differed for every test. So did two runs of the old code, since nonces and pads come from the system's random source in those tests.

## Why three detectors remain

| | `health.Detector` | `leader.Leaders` | `round.panel` |
|---|---|---|---|
| Its question | Should this peer lose its seat, or be waited for in a handover? | Should mail go through this peer? | Which quorum votes soonest? |
| Whom it watches | The section's members and reserves | Members here and in the neighbours | Members, and only at a coordinator |
| Its probe | `Hello`, to one peer each 5 s | A packet that wants a `Confirm` | None: it times votes |
| It suspects after | 5 s, and 30 s for an eviction | At most one timeout, 1 s when calm | Twice a round's usual time, and 250 ms |
| A broken connection is cleared by | The section's own business | A `Confirm` | A timed vote |
| Another's word | Only causes a probe | Over a third demote a leader | Is never taken |

Merging any two changes behaviour, and mostly for the worse.

- If `health` counted a `Confirm` or a `Pong`, a node that has lost its disk and serves a neighbour would keep its old seat.
- If `leader` counted a `Hello`, a member that answers probes and drops mail would stay the next hop. With the timeouts of `health`, each crash of a leader would hold mail for 5 s or more.
- If `health` counted missed votes, a hostile coordinator could have anyone evicted. If `panel` went by `health`, it would keep asking members that answer and cannot sign.

What they have in common is a time of first asking and a flag for a broken connection, which is about five lines each. Even those are reset by different events. So no type was made of them. `leader` now uses the specification's words, suspected and demoted.

## Why three collectors remain

The shared logic is already written once: `quorum.Tally` counts and checks signatures, `quorum.Plan` and `quorum.Joint` combine shares, and `env.NewNonce` gives each nonce its lifetime. The link's own count of voters repeated the tally's, and has gone. What is left in each is the exchange, and that is on the wire.

| | Rounds | Vouches | Links |
|---|---|---|---|
| Commitments come | In stock, with earlier votes | With the plain votes | With the Readies |
| The plan goes | In the proposal | In a message of its own | In the agreed value |
| The signers are | The fastest quorum | The first quorum to answer | The oldest members that stay |
| A nonce is for | One coordinator's round | One gatherer and neighbour | All leaders of a term |
| Shares are collected by | The coordinator | The member whose turn it is | Any member, even after the term |
| Its scheme | Summed | Summed | The network's own, with the joint key stated |
| If a share is missing | It waits, and may propose again | It hands round the list | It goes ahead on the list, and replaces that later |
| If a share is wrong | It audits, and passes the signer over | The list stays | The list stays |

One collector would need one exchange. A vouch could be a claim in a round, which would remove four kinds of message, but it changes what is signed. A link could not, since rounds stop at the seal.
