# Why 10,000 seeds missed the holes, and what was done about it

**Decision.** The campaign runs sections of the real size in half its seeds, and gives attackers all that the assumptions allow, in every section at once.
P4 is judged for each message by the outages that it met. Every seed ends with the attackers gone and every section made to hand over. A run that needed
help which no real network gets is no pass. What is known to fail stays in the tree, with its attack intact. This holds, but such a test now runs, and is [expected to fail](bugs/README.md).

## The problem

10,000 seeds passed at bfa52d6. A review then showed, with scripts in the same simulator, that one member could stop its section for good in three ways.
The checker flagged each of them once it was scripted. So the fault was in what the campaign drew, and in what it excused. Figures in this table are quoted from that review.

| Hole | Why no seed found it | What finds it now |
|---|---|---|
| Mail that can no longer be proved, a key dated ahead, or a last page without the rest stops a handover | Every attacker invented things that were *false*, and those were refused. None withheld something *true*, or chose a moment. And the harm shows only at a later handover. | `withhold`, `choose_birth`, `Outlive`, and the scripts of `wedge_test.go` |
| A dead section stops its sibling | While any section lacked a quorum, P4 was off for all: 45% of the time. Then the dead were raised, and the seed passed. | A script, and P4 for each message, which excuses only the section that asked to merge |
| Mail unreadable with 12 of 25 gone | The one test waited 30 s, and never struck in a handover. | Two scripts |
| A stranger's trail, or a relay's links, served as proof | No attacker sent real links with a false trail, or real statements with false signatures. Only what an application happened to fetch was judged. | `plant_trail`, `spoil_links`, and a check of every proof that is served |
| A leader rewrites a newcomer's contact | No attacker altered a proposal, and nothing compared a listing with the node. | `rewrite_join`, and that comparison |
| A wrong clock disables a node | Clocks only ever moved within the allowed skew. | The fault `wrong-clock` |
| Storms of handovers | No attacker came and went. | `storm` is drawn, but nothing bounds a seed's handovers. Only the script in `tickets_test.go` counts them. |
| Unbounded disks | Nothing measured a node. | `litter`, `phantom_ack`, and the bounds |

Besides, one seed in 40 had sections of the real size, a whole network of small sections could bear one attacker, and anchors never died.

## The options

### Staying within the assumptions with a full third hostile

With 8 of 25 hostile, any honest member's departure leaves no honest quorum, and any split may give one half over a third. Only the last option was built.

| | For | Against |
|---|---|---|
| No churn in such seeds | Simple | The holes were in handovers. |
| Draw the seed again with one attacker fewer, as was done already | Nothing new | Nearly every seed with churn would be run several times, and end with few attackers. |
| **Attackers give up when a new key would tip** | The third stays full up to the last moment, through any churn. | It hides a protocol that seats its members badly. So those that give up are counted, and the seeds without a siege keep the old rule. |

### Which outages excuse a message

| | Share of the fault phase in which a stream's clock stands still |
|---|---|
| Any outage anywhere, as before | 54% |
| **Only a section on its way without a quorum, a cut between two of them, bad weather, or a sender that needs the anchors** | 31% |

That is for 100 plain seeds, from a temporary counter that disturbed three of the runs. Most such networks have so few sections that every one is on every way, and bad weather
is everywhere. A minority's outage only starts the clock again, as it begins and ends. We expected many failures from that, and 400 plain seeds gave none.

On real processes the lab knows where an outage struck, but not who had a quorum when. So any member's outage on the way excused a message for as long as it lasted, until [K46](bugs/K46.md).

### What a seed may cost

The aim was 10,000 seeds in ten hours of CPU, or 3.6 s each. All times are from a machine that was shared and mostly full, and may be high by half.

| Draw for the real size | CPU for such a seed |
|---|---|
| One to four sections, up to 100 s of faults, every attacker with most of the tricks | 16 s over 12 seeds, the worst 78 s |
| **Mostly one or two sections, up to 60 s, at most 30 newcomers in a wave, and the noisy tricks left to one attacker in each section** | 4.5 s over 850 seeds, the worst 76 s |

A forger that holds its group's secrets can sign all that eight could, so the other seven only repeated it. Attacks that count heads, such as silence or lies in a sync, stay with the whole third.
Small seeds take 1.5 s. The price is that only one real-sized seed in twelve has a section that relays for others.

### Measuring a node's memory

Many runs share one heap, so it cannot be asked. Counters in the protocol would show only what somebody had thought of counting. So the simulator walks all that can be reached
from a machine, by reflection. It cannot see into closures, where waiting work is often kept, so the figure is a floor.

## What it found

- **The known holes, unaided.** Before their fixes, the first 120 seeds found the unchecked trail and the spoilt links, and the first 80 the rewritten join.
  A siege by `withhold` and `choose_birth`, with joins and leaves, stops a section or keeps a node from syncing in 11 of 40 seeds. `choose_birth` alone does so in none.
- **A panic** in any newcomer that waited five seconds, and another in the paged reader.
- **An application may need the anchors after its section merges**, though its own key is live. Its key of the sibling has expired, and the merged section has no vouch for that half. The old rule would have
  excused it, since two anchors were paused. `TestAnApplicationFollowsAMergeWithoutTheAnchors` has it.
- **Fakes could hide an accepted half of a merge.** A verifier names at most 1,024 tips, and dropped the accepted ones first. An endless false branch filled the list, and the half was sent again, against P5.
- **Splits seated the dead**, so that one half could start without a quorum. For that and the like, about one small seed in 250 needed the dead raised, and such seeds used to pass. None has with the new handover, in 640.
- **A captured section misleads nearly everyone whose keys are stale**, or did until [K48](bugs/K48.md).

Two failures of the campaign were the simulator's own.

- **Seed 4403.** The attackers were dismissed while a link that seated one more of them was on its way, so the new key had lost over a third. One of them now gives up and comes back, as it would have a moment earlier.
- **Seed 4487.** We took this for a leaver that could not prove its section's link, and wrote a fix that changed nothing. Its section had been without a quorum for 91 s, where 90 must heal unaided, and renewed its key
  with under two seconds to spare. Of all its neighbours' members, two heard of that in time. A checkpoint was due, but the simulated operator stayed away as long as *any* node next door had a live key. It now asks whether a neighbour could vouch for one.

## Wrong guesses

- **That a leaver must always get away.** In a section of ten with three silent, the protocol kept a leaver for good, and was right: nine would have had no quorum. Attackers now give way for leavers too.
- **That every fork is reported.** A forker that was paused until it gave up had never offered its own. Only those of forkers that are still at work are now demanded.
- **That a node has dealt with all of a section.** One that existed for 40 ms, between a merge and a split, made the check of P5 blame a node that had never heard of it.
- **That one attacker's nine tables would arrive first.** Sent once, they misled 3 of 16 members. Sent every 5 ms they misled all. A weak attacker gives a comforting figure.
- **That 8 KiB for each key was harmless slack.** A test with a long history then had 36 MB of it, and 8 MB of litter passed. We saw that only by turning the switch on and expecting a failure.

## Figures

| Seeds | Passed | Needed the dead raised | Failed |
|---|---|---|---|
| 1 to 1,300, before changes were drawn to wait | 1,294 | 3 | 3: the application after a merge, and the two wrong checks above |
| 2,001 to 2,700 | 698 | 1 | 1: the hidden half of a merge, since fixed |
| 3,001 to 3,600, with the handover that agrees on a closing state | 600 | 0 | 0 |
| 4,001 to 4,677, the same | 675 | 0 | 2, which were open then |
| 1 to 40 under a siege by `withhold` and `choose_birth`, the same | 40 | 0 | 0, where the first handover failed 11 |
| 20,001 to 20,300, once silent reserves were evicted and littered ledgers swept | 300 | 0 | 0 |

Of seeds 3,001 to 3,600, 306 had sections of the real size and 221 a siege. They took 3.3 s each, which makes 9.2 hours for 10,000. That many have not been run.
