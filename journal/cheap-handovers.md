# Cheap handovers

**Decision.** In a handover members vote through one collector, and compared their states with an inventory from the leader. That took a departure from 10,580 frames to 3,258.
The collector described here remains. The inventory has given way to [an agreed closing state](closing-state.md).

## The problem

Every failure of the stand-in began with dozens of handovers at once ([lag.md](lag.md)). So we counted what one costs.
`BenchmarkHandover` in `internal/lab/sim` runs 1,000 nodes under the target's load, with and without eight events, and divides the difference.
A frame counts as the kind of its last message. It is one seed, and the small rows are noisy.

| Frames for one leave | Before | After |
|---|---|---|
| Agreement, and votes on the link | 3,244 | 252 |
| Comparing states, and fetching | 2,937 | 203 |
| Greetings | 1,321 | 282 |
| Asking for the link, near and far | 1,102 | 432 |
| Vouches | 927 | 793 |
| Releases, proposals and votes, as distant sections take the link in | 619 | 1,000 |
| **All frames** | **10,580** | **3,258** |
| MB | 12.8 | 4.3 |
| Signature checks | 20,139 | 10,391 |
| Syncs | 495 | 530 |

A join went from 19,069 frames and 14.5 MB to 3,724 and 4.9, and from 2 links to 1.4. An eviction is much like a leave.
"Before" is 7241801 and "after" 80b1561. Other work lies between them, on heartbeats and rounds above all.

## The steps

| Frames for one leave | | |
|---|---|---|
| 10,349 | At first | With heartbeats 7 times as fast, which also hides some greetings. |
| 5,470 | Votes go to one collector; a sync asks a quorum first; fewer greetings | The same. |
| 6,925 | A vouch goes round once | With the real heartbeats from here on. Checks fell from 22,171 to 11,728. |
| 4,209 | The inventory | |
| 3,543 | A release carries a new link | |
| 3,258 | Reserves use the inventory too | |

**One collector.** In the first round a member tells only the leader, whose certificates tell the rest. Its vote on the link goes there too, and the link comes back jointly
signed, so that no list is ever checked. A message was already the sender's whole status, repeated until it is answered. So the fallback is only that repeats go to everyone,
and the rules of the agreement, and its model, are as they were. It costs two hops before the seal, when mail still flows, and one after.

**Asking a quorum first** saved only a fifth of the comparing (2,770 frames to 2,202), since a quorum is 21 of 30. It remains for restarts, merges and background repair.

**Vouches** were handed round as a list and then again jointly, and every member checked both. Now the list goes only if a share is late. They are a quarter of what is left,
and we found no safe way to make fewer: announcing a key to only a third of each neighbour would have saved about 95 frames (calculated).

**Releases** had been forbidden to carry links, because a member that lost one in a crash took it for news to all ([bugs/earlier.md](bugs/earlier.md)). We tried having the *far* section say whether
its links were the first that it had sent there, and passed them on only then (d08cee1). **That was taken out again**, and the last two rows above are about 670 frames too low for it. Seed 1280 failed P5:
a member had one of the links already, from an answer that it had passed on, which no sender can know. Members ask, as before.

**Pairs go by key.** Members greeted the neighbours' by seat, and seats shift when anyone leaves, so a handover made new connections (`trust.Rank`).

**A key rests.** One that has just followed another waits 10 s, unless the section is weak, a leaver is urgent or a merge is due, and a link admits eight newcomers and not four.
A lone change waits for nothing. That also bounds admissions more tightly than before, when links could follow each other at once.

## The inventory

Every member must take all that a quorum of sealed members hold. Under load no two states are equal, since releases wait up to 3 s for a ride, so each pair needed two exchanges.

| Way | | |
|---|---|---|
| Members sign their tree's root, and a quorum of equal roots ends it | Not built | They are never equal. To freeze and level them first would add about five round trips to the pause. |
| Some activate first, and the rest sync with a third of those | Not built | 429 pairs in place of 600 (calculated), and twice the pause. |
| **Sign only the difference from something that all have** | Built | |

With its proposal the leader sends the hashes of all its leaves. Each node asks for those that differ from its own, checks them against the hashes, and fetches what it lacks,
all while the agreement runs. As a member seals, it signs its *excess*: every box that it holds which is not in the inventory. The leader passes these on with the link.
Whoever has taken the inventory and a member's excess holds all that the member does, which is what a sync with it would have shown. So each excess becomes an ordinary
session of `repair`, and the rules for taking a box and for activating are unchanged.

A session's claims could be dropped in two ways, on its peer's showing a dead branch and by starting afresh. Both are harmless when a peer speaks for itself, but other members' word
rests on the inventory, so its claims are *binding*. For the same reason a leaf may not list a box twice. `TestALeaderCannotHideMailFromAMember` has seven ways of failing a member, and three planted bugs are caught by it.
`TestALeaderCannotCancelItsInventoryWithADeadBranch` has the dead branch: without the rule, the member activates without the message.

The longest extra wait in `BenchmarkHandoverPause` (100 streams, three handovers) fell from 2.9 round trips to 1.0. Over ten handovers the old code once took 42, which we did not look into.

A section with more than about 180,000 boxes, or so busy that its members hold over 4,096 beyond the inventory, compares in pairs as before. So does the other side of a merge.

## What a bad collector costs

Each member waits 2 s for a proposal and 1 s for each certificate, and more under lag, before it tells everyone. Once it has had to repeat a vote it stops relying on the collector.
A silent first leader costs half a second more than it did, since the round's own timeout is then cut short. One that withholds the link pauses the section for a second, and one
that spoils its inventory for another. These are the timers' values, and only the agreement's were measured.

## Real processes

300 nodes with 400 links of history, on 8 cores of a shared machine, at 0.25 messages a second each and `--linger 150ms`. Twenty events fell within 30 s of a 50 s run,
and each figure is the difference from a calm run of the same build, for one event.

| | Frames | MB | Links in all | p99 of the run, ms |
|---|---|---|---|---|
| Leave, before | 10,570 | 11.4 | 20 | 1,657 |
| **Leave, after** | **1,460** | **3.2** | 17 | 1,182 |
| Join, before | 16,260 | 20.1 | 33 | 1,609 |
| **Join, after** | **2,230** | **7.8** | 17 | 1,267 |

**CPU could not be measured.** With the machine's other users, the calm runs took more than those with leaves. A profile midway through this work still showed about a second for each link
in the nodes' loops, and no large part: checking the link at every node 0.16 s, fetching boxes 0.10, handshakes 0.09, the agreement 0.08. So CPU has probably fallen far less than frames.

## Wrong guesses

- **That a join takes two links because it is admitted and then seated.** In a full section it is never seated. The members nearest the newcomer woke the leader, which the newcomer
  had yet to reach, and it *renewed* the key. A leader with nothing to propose now waits up to 1.2 s.
- **That inheriting a table spared a newcomer all distant chains.** While the table was on its way, any mention of a neighbour's key started a fetch of its whole chain, from six members at once in one trace.
  Everything but its own section's key now waits for the table. And a seed checked every link that it passed on to a newcomer, of a key that it trusted already: 0.13 s for each join.

## Left

- A newcomer fetched two whole chains, until [first contact](first-contact.md) changed.
- What distant sections do for a link grows with the network, and is the largest part at 1,000 nodes already.
