# The simulator

**Decision.** The production state machine runs unchanged on a simulated clock, network and disk, so that every failure replays from its seed.
This is the simulator as it was first built. [Its draw and its checks have since been made harsher](stronger-tests.md).

## The problem

MaidSafe's network forked with no attacker present, and its merges never worked. Bugs of that kind need several
rare things at once, and on real processes they do not come twice. We wanted the production `core.Machine`, unchanged,
under thousands of mixes of faults, with every failure replayable from one number. It was written against the
machine's contract before the protocol existed, and was the first thing to run it.

## What was chosen

Only the first option in each item was built. The others were rejected by argument, and have no measurements.

- **A signature is the digest and the signer's key**, unless `--ed25519` is given. That binds both as a real one
  does, and attackers can forge nothing with it because they too sign through the `Scheme`.
- **Most seeds have sections of 4 to 7**, a sixth have 7 to 10, and one in forty has the real 20 to 30. Small
  sections split and merge after a few joins, and a round costs a few frames. The price is that one dead
  member is already a quarter.
- **A disk keeps an undo log** since its last sync, rather than a copy of its tree for each turn. It syncs only when a
  durable frame waits, which is as little as the contract allows, and a crash keeps any number of the later turns.
- **The checks ask the nodes as little as possible.** Every payload starts with a mark and a serial number, so the
  simulator sees what reaches a disk, and when it is synced, by looking at the bytes. It reads each node's chain from that
  node's disk, and counts a certificate's signers itself. A wrong quorum or a lying status cannot fool it.
- **Applications were models** at first, since the real client had goroutines and sockets. They now [run its policy](client-state-machine.md).
- **The mix is drawn first, and the faults from the mix.** A seed uses a tenth to three fifths of the kinds, weighted.
  With all kinds in every run, the network would be down most of the time and few handovers would happen.
- **Every run ends the same way**: heal; require delivery within 30 s; wait for the membership to come to rest; see
  that no old link travels; see that a quorum still holds all unacknowledged mail; read it all again.

### Staying within the assumptions

A crash is drawn only where the section can bear it, but rosters change after the draw: a split can put two dead nodes
into a section of five. Drawing so cautiously that this never happens would also leave out the interesting cases.
So a crashed node keeps its disk, and is *recalled* if its section lacks a quorum after healing, as the design says that
such a section stops until they return. Where that cannot help, because the missing are hostile or have lost their disks,
the run has gone beyond the assumptions. It is checked up to there, and then run again without the last node to have turned
faulty, so that every seed is checked to the end. A campaign prints each such seed, with the reason.

We used to count them apart and look no further, which was a mistake. Of the 18 at ee6afd7, all had more faulty members in one key than
it could bear, but ten were the protocol's own doing: it had let a section shrink to two or three (nine), or seated a dead
reserve in a leaver's place (one). In the other eight, a member that had lost its disk still held its seat when the next fault was drawn.

Where an outage has outlasted a key, a simulated operator runs the code behind `lanternet checkpoint`, and P4's deadline starts again.
It used to come for any expired key. Now it comes only if faults were in force without a break for a lifetime less the renewal interval, and the
key expired before they ended, or within 30 s. That found a bug within 2,000 seeds (11247). Any fault anywhere still counts toward that time.
At first any break at all counted, which was wrong: seed 4066 gave a section 1.1 s between two outages in which to renew its key. A break must now last 10 s.

## What it found

The first 40 seeds without faults delivered everything, on the protocol's first run. Of the first 400 with faults, 30 failed.
No seed within the assumptions has found a forgery accepted, a fork, or a delivered message lost. They found lost history, and many ways to stall:
[bugs/earlier.md](bugs/earlier.md) lists them. Each widening of the draw found a new family. Key lifetimes of two minutes, added when
2,491 of 2,500 seeds passed, showed that a network that stopped during a handover could never be revived.

Merging itself, which we feared most, never forked or deadlocked. What broke was what surrounds it: history, censuses,
and nodes on their way in or out.

## Wrong guesses

- **A fix that was worse than the bug.** Seed 1797 seated a dead reserve and lost its quorum. Demanding spare members before
  seating any reserve that is not ready cured that, and let one idle reserve keep every seat behind it empty: seed 2441
  dwindled to two members. Now a leader holds back for a minute, which outlasts an eviction, and then seats it.
- **Two in five of the first failures were P5's, and the check's own.** It searched frames for the bytes of known links, and so blamed relays for cargo
  that was only passing through, and senders for links that were younger than the catching up. It now decodes each frame, and
  counts the links that are meant for its receiver and are older than that.
- **Three more checks were wrong.** A restarted member was taken for one that had never activated. A node that lost its
  disk was thought useful again after a minute, even if it had joined another section. A backup was not credited with the unsynced writes in it.
- **The network model had a connection that only one end knew was closed**, and that stayed so, where TCP would reset it. Five seeds failed for that.
- **A loop within one turn is invisible.** The simulator stops a storm of events, but cannot interrupt a turn. One such loop took 53 GB before
  the kernel ended it. Run campaigns under a limit on memory.

## What it does not model

Computing and bandwidth cost nothing in a campaign, so overload is tested on real processes. A torn write, a full disk and a flipped
bit appear only as the store's contract presents them: the node stops, and nothing from that turn leaves.
Whether the store keeps that contract is for its own tests. The transport's limits on connections and memory are not here.

## Figures

The first four ran on a machine of 32 cores that was shared with other work, and the last two on 77 machines of four, in under two minutes.

| Seeds | Code | Passed | Failed | Beyond the assumptions |
|---|---|---|---|---|
| 1 to 400 | the protocol as first written | 369 | 30 | 1 |
| 1,501 to 4,000 | 9e3a49e, before attackers and short lifetimes were drawn | 2,491 | 3 | 6 |
| 2,001 to 10,000 | fbb339d | 7,957 | 10 | 33 |
| 1 to 10,000 | 4717605 | 9,978 | 3 | 19 |
| 1 to 10,000 | 59472ec | 9,968 | 10 | 22 |
| 1 to 10,000 | ee6afd7 | 9,980 | 2 | 18 |

That of 4717605 took 9,279 s of CPU, or 0.93 s a seed, for 348 simulated hours, 3.0 million messages, 252,364 handovers, 7,375 splits
and 5,573 merges. Its three failures were stalls. Two were fixed (2681, 6859). In the third (3871) a node could not leave, because the
three members left would have included a silent one; we counted that as beyond the assumptions, and were wrong to, since the section
should have merged. The check is strict again, and the bug [fixed](merging.md#how-leavers-first-waited-for-the-merge).

The next campaign stranded eight newcomers for good. A node that knows a key but not its census
has its members' names and no addresses, and spent most of its questions on them. It now asks only those it can dial (9a95867).
So **run the whole campaign after every change to the protocol**: the bug showed in one of 1,250.
What still fails is in [the list of open bugs](bugs/README.md).

Several of the late failures began with leavers taking a section down to one or two members, which nothing then forbade. One hostile
node is then more than a third of it.

`BenchmarkHandoverPause` gives the longest extra wait for acceptance over five handovers, in a section of seven with syncs that take no
time: 2.5 round trips with 100 streams, and 3.9 with 100,000.

The scenarios passed at full size at 4717605, but for the three weeks, which was stopped after seven minutes for want of time. It had passed at
about 9e3a49e, in 195 s: 504 simulated hours and 2,018 handovers over four sections, nearly all of them renewals.
