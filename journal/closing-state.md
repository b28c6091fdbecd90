# The closing state

**Decision.** When a key closes, its members agree on one state as well as on the successor, and the link names that state by its Merkle root.
Whoever sits under the new key fetches that root from anyone, and checks nothing but hashes. This replaced [the first handover](handover.md), in
which each new member gathered a quorum's states for itself, and [the inventories](cheap-handovers.md#the-inventory) that had been added to make that cheap.
Evidence under an expired key has since got rules of its own ([HN2](bugs/HN2.md), [EX3](bugs/EX3.md)).

## The problem

One member could stop a section for good. It had the section certify a message, kept the certificate, and gave the message to eight inboxes just
before the certifying key retired. From then on those eight reported an entry that nobody else could verify, and they were too few to be
believed without proof. Their reports never counted, and without them there was no quorum. The first journal entry had seen this stall and
called it remote, because it assumed that only accidents put a member in that state. `wedge_test.go` in the simulator has this attack and two more.

The cause was that members judged evidence by their own clocks and by the keys that each happened to hold. So what one honest member had stored, another could refuse.

## How it works

1. The leader of a round of the agreement sends a snapshot. Members copy it while they go on serving, see that [all are level](junk.md), and then ask to close the key.
2. On a quorum's requests each member seals, syncs that to disk, and signs a report of its state's root.
3. The leader copies a quorum of reports, the lightest if it has a choice, and proposes their union with the successor.
4. A member prevotes once it holds that whole state, and has found that it covers its own report or else those of a quorum.

A record needs evidence only if it is new since the last root. Whether evidence counts depends on the closing key and its table alone, so honest members can always copy each other.
One operation, the copy of a tree, serves the snapshot, the reports, the proposal, newcomers, merges, restarts and the repair in the background.

## Options

| Question | Option | For | Against |
|---|---|---|---|
| How many agreements? | One for the successor, then one for the state | Each value is small | Twice the pause, and a second set of rounds and locks |
| | **One for both** | The seal needs only a quorum's request, which need not be unique | A failed leader's turn now falls inside the pause |
| What shows that nothing is lost? | Unsigned reports. A prevote means only "this covers my own state". | No signatures, and less to send | Hostile members can give each new leader fresh junk, and a leader cannot tell which reports it may leave out. We designed this first, and gave it up before it ran. |
| | Signed reports, from which every member computes the union again | Simple to state | Every member copies 17 trees, where one is nearly always enough |
| | **Signed reports, looked at only by a member whose own state is not covered** | The usual case copies one tree | Two paths to test |
| Where is the root? | Inside the census's hash | No bytes in a link | Every handover would change the census, and a renewal could no longer leave it out |
| | **A field of its own** | A client can check a key of the table against it | 32 bytes a link. With the other changes, 400 links and 13 vouches grew from 79.3 to 92.1 KB, which misses the goal of 80. |
| What of mail beyond the root? | Roll all of it back | Simple | It is stored again at once, and a member that was late loses what the others have since accepted |
| | **Keep what is still evidence under the new key** | No refetching | One more rule |
| Two certified branches of an inbox | Keep both | A captured source section cannot unsend mail | A record is no longer one chain, for readers or for copies |
| | **The higher number, or else hash, wins** | Any two records have a join | A captured source can replace its own senders' mail. That is beyond the assumptions, and [security.md](security-analysis.md#when-the-assumptions-fail) says so. |

Only the chosen options were built, so the others have reasons and no measurements.

## The pause

`BenchmarkHandoverPause` in the simulator measures the longest time for which no key has a quorum that signs. The section has 26 members with one priced core each, a round
trip takes 100 ms, a sync 2 ms, and a stream sends 20 messages a second throughout. Each figure is from one seed.

| Case | Round trips | At first | Target |
|---|---|---|---|
| A leave, with 100 streams or with 100,000 | 4.4, 4.35 | 6.35, 6.3 | 6: met |
| A newcomer, with 100 streams | 4.35 | 6.35 | 6: met |
| One, two and four leaders that seal the key and propose nothing | 30, 51, 93 | 34, 55, 97 | 3 s for each: met |
| Eight members give each of the other 18 its own 16 messages of 1 KB | 9.3 | 9.6 | 5 s: met |
| The same with 256 messages, which is 36 MB in all | 4.4 | 48.8 | 5 s: met |
| The side that absorbs in a merge | 4.4 | 6.35 | |
| The side that yields, with 100 streams or with 10,000 | 18, 22 | 19, 22 | |

Four round trips are the reports, the agreement and the link, and the rest is syncs and signatures. At first the leader needed one more to fetch the evidence for mail that was in flight, and the
members one more to fetch that from the leader. Reports and the preview of the proposal now bring it along, if it is under 48 KiB. A section with more in flight still pays for those two.

The pause also grew with junk, until members [copied that before the seal](junk.md).

## What went wrong

- **Covering is not transitive.** The leader left out reports that its own state covered. With rival branches from a captured section, a third report could then make the union
  miss one, and honest members refused an honest leader. [The model](handover-model.md) found it, and our first cure was wrong too: a test of all 11,664 triples of records found 34 that still failed.
- **Evidence could be swept before its bodies came.** A source that held the bodies back for 20 s left a member with a mark that it could never prove, which was the old wedge again by another door.
- **A page that was one message too long ended an adoption for good**, since a copy of a trusted root was assumed never to fail.
- **A loop over message numbers never ended at the last number**, which a captured section can name in a receipt.
  An attack with running code, by someone who had not written the handover, found these three within ten minutes. 800 random seeds had passed.
- **We had bounded the bytes of a copy, and not its work.** The same attack turned one frame of empty answers into a turn of 20 minutes (calculated from 0.26 s for 1.6 KB), made a copy that waited for keys
  hold 198 MiB of frames, and wrote 380 MB with 6 MB of described changes. Now a Fetch is answered once, a source that sends little is dropped, and descriptions must parse.
  The attack then came back through Prepares and Closes that named one tree after another, so each member has a ration for all such work.
- **A request for evidence brought the whole inbox with it**, from each of 24 members. We blamed a timer for the 350 ms that this added to the pause, until the trace showed the leader checking signatures.
- **Our bad leader was too polite.** It sealed everyone and fell silent, which cost 2.4 s. One that sealed only nine cost 5.4 s for each leader after it, since the rest did not know that mail was waiting.
  One that showed its proposal to a few made every timeout run, at 4.2 s. Eight of either broke P4, and members that join together led one after another. Now a sealed member passes the request to close on when
  its leader is slow, timeouts grow only once an honest leader has failed, the waits for votes are half as long, and leaders are shuffled. Eight in a row take 17, 19 and 24 s in the three ways.
- **The shorter waits for votes had a price.** Eight hostile members that refuse at once start the wait before one slow honest member has voted, so honest leaders' rounds failed. With a disk
  that syncs in 150 ms the pause went from 0.5 s to 11. Members now wait longer once a polka has come too late, which makes it 2.6 s. Letting a member precommit for a late polka made it 0.5 s in a trial
  and is simpler, but it changes a rule of the agreement that neither its model nor its tests allow yet.
- **All nodes swept their old trees in the same second.** The simulator charges nothing for reading the disk, so only real processes showed it: `steady.json` collapsed exactly five minutes after its nodes had started.
  Sweeps are now jittered, and read each node once.
- **Sweeping by the clock let old trees pile up.** Every answer to a peer that catches up leaves a version behind, and a restart put the sweep off again. Nodes held 1 MB of versions of a tree of 150 boxes (seeds 898 and 4804).
  A sweep is now also due once about eight versions' worth have been written, which keeps its cost in proportion to the writing. The two seeds now peak under 400 KiB.
- **A body could be stored twice.** A sealed member keeps the bodies of reports aside, and when the same mail then reached its inbox the copy stayed, for as long as the mail was unread (seeds 4616 and 7653).
  The inbox now looks for such a copy, which costs one read for each message.
- **A member remembered only its last 16 keys.** So after a split, 16 handovers of one half made it delete the state that the other half, cut off by a partition, had yet to take over. That lost receipted mail with no attacker at all.
- **A rollback made a good message look like a rival.** Its coordinator no longer held it, and told the sender CONFLICT, which closes a stream. Seed 7142 found that. Nothing else in the code had ever lowered a head, and seed 8865 served a reader one message twice for the same reason.
- **A copy from a source that had lost its tree never failed**, because its pause also cleared its count of refusals. A restarted member that needed that source caught up for ever (seed 6063).
- **We expected the snapshot to make the reports equal.** Under any load they never are, which is why they bring their evidence.
