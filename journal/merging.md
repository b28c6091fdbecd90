# Merging

**Decision.** The section that is short *asks*, its sibling *accepts*, the first *yields* its closing state, and the sibling *absorbs* it. Each step is a link.
Only the side that asked ever waits with its key sealed. A roster never falls under 20: leavers and the dead stay listed until they are replaced.
If the asker forks, a verifier that has accepted neither side follows the yield that the sibling has absorbed.

## Why the first design went

In the first design, described below, both sides sealed and each waited for the other's half. A section that is short is just the one that is likely to die, and when it
died at that moment it stopped a healthy sibling for good (`TestASectionThatDiesInAMergeLeavesItsSiblingWorking`). We had written that we saw no way round that.
It is true that an atomic commit can block, but we had missed that one may choose *who* blocks.

| Option | A dying asker | A captured asker | Cost |
|---|---|---|---|
| Both seal, and the merged key is a function of both halves | Stops the sibling | Brings its whole roster into the merged one | One handover's pause on each side |
| The smaller side seals first | Stops nobody else | The same | Both can believe that they are the smaller, and equal sizes never merge |
| **Ask, accept, yield, absorb** | Stops nobody else | Its nodes become reserves behind the sibling's roster, if each signs a request | One more link. The side that yields pauses for 19 to 22 round trips, and the other for 6.35. |

The sibling copies the asker's root before it accepts, and the yielded root before it seals, so it never waits for the asker while sealed.
[The model](../model/README.md) calls the real rules of links, and finds each of 14 planted flaws.

Each member that yields tells every member of the sibling. At first each told one, to save frames. In seed 4609 the sibling's leader was the one that a silent member should have
told, so it renewed its key instead, and the side that had yielded stood still for 15 s where it now takes 1.4. We first blamed slow copies from silent sources. A change to those made the seed pass, but only by luck.

An attack with running code found a storm that crashes alone could cause. The asker died when 13 of its sibling's 25 had its state. Each fruitless renewal restarted the other 12 at the
dead end of their list of sources, so there was a link every 7 s for ever. Fellow members are now asked as readily as the asker's, and merge steps back off once bad leaders cannot be the reason.

A yield makes no key, so when an outage let the asker's key expire before its sibling had seen the yield, there was nothing for a checkpoint to name, and the asker stayed stopped
for good (seed 178). A checkpoint may now name the yield itself. The sibling cannot do without one, since anyone with the expired key's quorum could make up a yield.

A partition just after a yield stranded the asker's clients (seed 1364). The sibling absorbed the section, but the members that a client knew were cut off from that news, and went on
proving a key that was still live. Asking the anchors would do only if they were on the right side. A census of the sibling with its proof would need a vouch, which a section that has yielded can no longer sign.
So a section that has asked gives its clients the sibling's APIs, unproved, and they ask three of those whenever they refresh. Whatever those answer is verified as usual.

Leavers used to sign an urgent notice after one minute, and their processes exited after two. Both timers are gone. Without a floor, a blocking third could pass only evictions
until it was a quorum. With a floor and an exit, ten leavers of twenty would take the quorum with them. So a leaver now serves until it is released, and its operator can still interrupt it.

What is left:

- A section that has accepted a sibling which then dies goes on serving, but cannot split or ask until the sibling returns.
- A captured asker that shows one link to its sibling and another to everyone else cuts the merged section off from them. So does one that forks a link before its yield, for all who hear of that first.
  A verifier would have to follow the absorbing half alone, and give the merged key and all its successors only half of their prefix. That would change every rule about heads and the table, so we have left it ([K47](bugs/K47.md)).
  We wrote that nothing heals it, which was wrong: a checkpoint does, once the asker's other branch has expired.
- Nothing bounded the size of a captured asker's state but the sibling's disk, until [EX5](bugs/EX5.md).
- Nodes of a captured asker are seated in their turn, like any reserves, and may in time be a third of the merged section.

## An asker that forks

We believed that a captured asker cut its sibling off only from those whom it had misled, and a test said so. **That guess was wrong.** Nobody followed a key that was known to have forked,
so a neighbour that heard of the fork before it saw the yield accepted neither link, and never the merged key. No trail helped, since only neighbours vouch, and all of them had heard.
To mislead one member of the sibling was enough, for that member then spread the evidence. The test passed only while the evidence happened to travel more slowly than the yield.
It failed when the message path changed, which we first blamed. With the old path it failed too, under 2 of 10 names for the network.

| Option | Who is cut off | Why not |
|---|---|---|
| Follow no key that has forked | All who hear of the fork first | An honest report does the attacker's work. |
| **Follow the yield that an accepted absorption names** | Those who accepted another link, and those who first heard of an earlier fork | |
| Let an accepted absorption confirm the yield and the links behind it, as a trail would | Only those who accepted another link | It would change what is accepted from *expired* keys: one captured absorber and an old quorum could end an honest sibling. The asker can still mislead anybody, so the worst case gains nothing. |
| Give up an accepted link for the absorbed one | Nobody | P2 rests on accepted links staying. |

The rule applies only to a key that counts and has signed twice, which the assumptions exclude. So within them it changes no verdict, and P1 and P2 stand as they were.
Beyond them it accepts the link that the honest sibling has accepted, and no other. `TestAForkedAskerInAnyOrder` tries the links, the evidence and restarts in random orders, and eight vectors have the near misses.

The first version asked of each candidate whether it had been absorbed, before it asked whether the key was live. So a quorum of an asking key, even an expired one, could sign 1,000 yields,
and every later proof, even an empty one, then cost a node 3,005 reads of its archive and an anchor 3,001,000. It now starts from the absorption, which names one digest.
That takes no reads if the key has expired, and otherwise one for a node and 1,000 for an anchor.

## The problem, as we first saw it

A merge needs two sections to agree, each by its own quorum, while both go on changing. MaidSafe never made it work.
The traps were known before we began: one side seals while the other splits; a link names a child that a change on
the other side makes impossible; the sibling has already split.

## What we built first

1. A section that cannot seat 20 **commits**, by an ordinary link, and goes on serving. Its successors inherit the
   pledge, and a pledged key cannot split.
2. Every section under the sibling's prefix is a neighbour, so it sees the pledge, and commits too. If it is not
   itself the sibling, that binds its own sibling in turn, and the deepest pair merges first.
3. Once both have committed, each side syncs the other's streams and inherits its table of keys, still serving.
4. Each side decides a **half**: both pledges, a birth time, and which of its nodes are ready. The merged key is a
   fixed function of the two halves.

We considered merging all the sections under a prefix at once, as MaidSafe's design did. It has N parents, and any one
of them can stall all the others while they are sealed. Pairs need one more kind of link and no more mechanism. The
model in `model/` shows that naming the child, or sealing without the sibling's pledge, deadlocks.

A merged section does not split again at once: it merged because one half had under 20 nodes, and a split takes 22
in each.

## What went wrong

We expected the cascade to be the trouble, and it was not: the first 60 simulated runs of a shrinking network made 66
merges and none failed. The trouble was in what a merge does to *knowledge*.

- **History was lost.** A member inherits the sibling's key without its chain. After the merge that chain is the
  section's own ancestry, and newcomers need it from the first key on. We had the gap filled from a random member
  after activation, too slowly: those who had it could leave first, and newcomers then sought a key for ever. The
  simulator found it.
- **Nodes were stranded.** One that slept through a merge could know nobody who still answered for its address.
  The simulator found that too.

## How leavers first waited for the merge

A section used to let its leavers go first, and commit when it found itself short. That went wrong in two ways, and the
simulator found both. Several leavers at once could take a section down to one or two members, of whom one hostile one is
over a third (seed 941). And in a section of four with one silent member the leaver could not go at all, since the other
three would have had no quorum. As it had not gone the section was not short, so it never committed (seed 3871).

Now a link may not take a section below its least size by letting a leaver go. The notices that must wait are shown in
the proposal to commit, as its reason, and are acted on by the half. A half keeps enough leavers to bring half the least
size, so that the merged key starts no smaller than a section at rest.

A floor alone would do harm. The sibling may be down, and a process that is told to stop exits after two minutes whatever
its section says: ten of twenty would take the quorum with them. So after one minute a leaver signs an *urgent* notice, to
which the floor does not apply. We chose that over a timer in each member because it keeps validity a matter of evidence.
