# Bugs that lost data or gave a wrong answer

Each says what found it, and why the tests before it did not.

## Found by reading the protocol as an enemy

All of these were found by reading, on the day that the protocol was written, and each was then shown by a test that
failed before its fix. The tests are in `internal/protocol/core`, where one peer is played frame by frame, unless another place is
named. The simulator's scripts passed before the fixes too. Their faults were then all honest ones, and most of these need
a liar, or two rare things at once.

### Wrong answers, and ways to lose data

| Bug | Why nothing had seen it | Test |
|---|---|---|
| A reserve that restarted weeks later inherited its table from its expired roster, so former members could plant any neighbour's key (P1, P2). | The verifier checks expiry, but `Inherit` goes round it and leaves that to the caller. | `TestNoKeyIsTakenFromAnExpiredRoster` |
| A member that woke weeks later synced on the word of its expired roster, and on receipts under expired keys. It believed that 1,000 messages never sent had been delivered. Such marks now wait for the handover to a live key. | Evidence is judged as of the key's birth, which is right for a handover and was applied to every sync. | `TestAMemberThatWakesWeeksLaterTakesNoMarkOnAnOldWord` |
| A member that had decided and reported as sealed signed again after a restart, if it was first handed a link too new for its clock (P3). | Holding a link skipped the step that reads the decision from disk. Normally the accepted link seals instead. | `TestARestartDoesNotUndoASeal` |
| Half of a merge that had been too new was accepted with some later proof, and the member then both reported as sealed and signed (P3). | The atlas looked for a seal only if the proof in hand held a half. | `TestAMemberSealsWhenHalfAMergeFallsDue` |
| A leaf of the hash tree with over 4,096 boxes was cut short in silence, and the peer counted as synced, so a chosen box could be lost at a handover (P3). It is now listed in pages. | The limit was thought out of reach. It takes 2^44 hashes (calculated), which is no barrier to a graphics card. | Its test went in f085e183. |
| A resend to a member that was behind was refused as a reused number, if its receipt came while the round waited in the queue. The message had been delivered. | It takes a failover, a lagging member and a full queue together. | `TestAResendThatAReceiptOvertakesIsNotAConflict` |
| A member cut off from its section told a reader `CaughtUp` without sending the delivered mail that it held. It now refuses, and the reader moves on. | The mail arrives in the end, and that is all that was checked. | `TestAMemberThatIsCutOffDoesNotCallAMailboxEmpty` |

### Crashes, stalls and memory

- Anyone could crash a newcomer with a link whose parent is the zero hash, and a leader could crash every member of
  the first section by proposing a merge (tested in `internal/protocol/membership`).
- Forked outboxes counted against the entrance for ever, so 64 of them closed it for good. One whose accepted part
  had been delivered was retried without end.
- A member could push an outbox past its limit by naming an old position, or by attaching any attestation.
- A liar could keep a member from catching up, by restarting a long fetch with empty pages or by burying a box
  under invented ones.
- One frame of `Fetch`es queued a piece for each, of up to 6 MiB. A copy of a packet with its hops used up stopped the real one.
- Five floods each left a node holding 158 to 321 MiB after at most 200 frames: trails were not counted, a small message
  kept its whole frame alive, a frame's size was shared evenly among its messages, repeated parcels queued
  without limit, and each section's fetch had a whole allowance of its own.

`FuzzStep` came after the fixes. It found nothing in about 5,000 runs, each a network's short life with up to 4,000 spoilt messages.

### Seen and left

These come from reading alone; none has a test.

- An inbox head that a third or fewer hold, whose evidence retired before the present key was born, can be taken by nobody, and its
  holders then never count in a handover. Redelivery normally spreads it first. A sender that forks its stream prevents that.
- A first activation under a key that has already expired still believes that key's parents, since a network that stopped in
  the middle of a handover could not otherwise be revived.
- A forked outbox is carried only by the node that holds its certificate, and its bodies stay on disk. See [allowance.md](../allowance.md#a-forked-outbox).

## Found by the attackers

They lost no data and got no wrong answer accepted, but they found several ways to stall a section or a message. The earlier
simulator runs had no liars in them. See [attackers.md](../attackers.md).

## Found by flipping a bit

One flipped bit near the end of Pebble's log made a store open normally, without turns that had been synced. The store's
first corruption test found it; nothing earlier had damaged a real file. The store now has a log of its own, which
refuses to open. See [storage.md](../storage.md).

## Found by the simulator

The simulator was the first thing to run the protocol, so no earlier test could have seen most of these. The seeds are
those of the day. All are in `TestSeeds`, and the tests named are scripts that fail without the fix.

### Lost data, and wrong answers

| Bug | Seeds | Why it hid | Test |
|---|---|---|---|
| A merged section fetched each side's older links from its own members, two seconds after the merge. If one side had left by then, they were gone for good, and no newcomer or new application could ever prove a key there. A node is now ready for a merge, or a seat, only once it has the whole ancestry. | 14, 27, 31 | Those already in the network need no old links, and mail kept flowing. | `TestHistoryOutlivesTheSideThatLeavesAtAMerge` |
| A good resend was refused as a reused number, when a release had overtaken it in the queue. | 449 | It takes a lagging member and a sync at the same moment. | |
| After a split, a node added its vouch to a stored trail that then led away from its target, and sent a client a proof that was invalid. | 986 | The new sibling has to lie on the old trail. | |
| Links went to nodes that had them (P5): from a note about a prefix that had since split and merged again, and from a member that had lost them in a crash and took them for news to all. Releases no longer carry links. | 3668, 325 | Both need a particular past, and then a quiet spell. | |
| A node that had passed a question on answered it 2.5 s later, with half of a merge that the asker had got elsewhere meanwhile (P5). A late answer now has no links, and says so. | 7086 | The answer has to be late just as the quiet spell begins. | `TestALateAnswerBringsNoLinksUntilAskedAgain` |
| A relay sent a parcel another way after 16 s, and the receipt brought the links that its source had lacked back then (P5). Old packets are now left to the retries. | 1797 | It takes a hop that fails long after it was given the packet. | `TestAPacketIsSentAnotherWayOnceAndNotWhenItIsOld` |
| An asker could not say that it held half of a merge, which makes no key, and was sent it again (P5). | | It was our first guess at 7086, and wrong: that seed still failed with it fixed. The bug was real all the same. | `TestAnAcceptedHalfOfAMergeIsNotSentAgain` |
| An answer had the whole chain from the first key (P5). A merge led back into a section for which the asker had inherited a later key, so no head stopped the prover's walk. | 12066, 13559 | It is over long before the quiet spell. Checking P5 at every turn found it. | `TestAChainThatAnInheritedKeyPassedOverIsNotSentAgain` |

### Stalls

- **An accepted message was never delivered (P4).** An errand that was scouting a closed lane when its client sent
  more was neither carried nor parked afterwards. Over a five-minute partition a client moves from member to member, and so did
  this to all of them. `TestWithNoQuorumOnEitherSideNobodyIsEvicted` found it.
- **A network that stopped during a handover could not be revived**, nor one whose operator came more than a lifetime
  late. The successor had expired too, and a checkpoint could name only a live key. A lapsed anchor could get a checkpoint from nobody, and
  a fake branch could hide the renewal from the operator (86, 202, 211, 497, 1159; `TestANetworkThatStoppedInAHandoverIsRevived`, `TestAnOperatorMayComeLate`).
- A clock that was set back stopped every timer until it had caught up (65, 275; `TestTimersRunOnWhenClocksAreSetBack`).
- A node that lost its disk and joined a neighbour was never evicted, since it was still heard from (475, 643).
- A half of a split that was all reserves never got its census (359), nor did a newcomer to a merged section that had renewed once (3455).
- A dead reserve was seated ahead of a live one, and the section lost its quorum (1797).
- The last member of a section left without merging (832). A leaver waited for ever on a key that it never asked about (398).
- A newcomer whose section merged with one that it had not followed never asked for a checkpoint (608). A member
  whose known fellows had all left stopped listening to the new ones (65).
- A congested node that found a gap in its own inbox retried for ever within one turn, and ate all memory (2435).
- A clock that was set back and then put right overshot by nearly the whole step, and its node voted against every proposal (3154).
- Fakes pushed a renewal's link out of the pool while it awaited its checkpoint, so a member took the key and lost the link (3984).
- A black hole that stayed the cheapest next hop let a window of large messages through one at a time, at 1.6 s each, which broke P4.
  A retry now carries twice as much as the last that got through (959). A first script for it passed either way.
  `TestAFullWindowGetsPastABlackHoleInTime`, in `internal/protocol/core`, drops every first attempt, and does not.
- A section whose members had all changed during a fault stayed unknown to its neighbours, and an anchor among them could not
  give it a checkpoint, though the section itself was asking. The anchor now fetches a neighbour's key from whoever asks (2681).
- The only anchor was evicted, drew a place in a section that it knew nobody in, and asked only its dead seeds (6859).
- **A merge took over 20 s, with one side sealed (P4).** New members could not judge an old key that a newcomer had worked on, and voted against
  every proposal that named it (9937; `TestMembersThatCannotJudgeANewcomersTicketDoNotHoldUpALink` in `internal/protocol/core`). It takes a third
  of the members to be newer than a newcomer's ticket. See [sections-and-admission.md](../sections-and-admission.md).
- **After a power loss a client waited 40 s for two dead members (P4).** More than a third had said to wait, and their calls stayed open, so it gave each
  further member 20 s, even one that said nothing (9937 again; `TestAClientThatWasToldToWaitDoesNotWaitLongForASilentMember`). The TypeScript client's is [GA2](GA2.md).
- **A hostile leader had honest members vouch for its lie (P4).** It said that it was full, and calm members repeated that to their clients, although each then served the call itself within a second.
  So a client heard it from more than a third, believed it, and gave each liar 20 s (1077, 3577, 7405; `TestAClientDoesNotRememberAFullSectionThatSoonServedIt`). A client now remembers the word only once its wait has borne it out.
  We first had calm members keep the word to themselves. Those seeds passed, but a client then no longer slowed down after an honest burst, and `TestStuffedOutboxesBuryNoAcceptedMail` failed. We first suspected credit and closing streams, and neither was at fault.
- A client counted members that had refused towards the third among whom an honest one is at work. So after a handover it called liars one at a time, for 7 s each (seen in 6878, which [still fails](../test-runs.md#open-failures) for another reason; `TestAClientThatManyHaveRefusedStillCallsInPairs`).
- After a revival a client still went by the word of members that had lost power minutes before, and gave silent ones 7 s each (86; `TestAClientStartsOverOnceItsSectionsKeyHasExpired`).
- After two pauses an idle section went on taking 2.3 s for each round, because a turn without any measurable wait did not lower the lag (8377, and probably 2601; `TestTheLagFallsAfterAPauseThoughNoFrameWaitsAtAll`).
  That takes a clock too coarse to measure a short wait, or a simulated machine with CPU to spare.
- The only anchor came back with one of its keys expired, and asked its section again and again for a checkpoint that only it could sign, when a
  neighbour's vouch would have done (11247; `TestTheOnlyAnchorFindsItsWayBackByANeighboursVouch`). The simulated operator used to step in and hide that.
- A newcomer whose clock stepped forward thought that it had knocked for two minutes, and drew another place. It was seated in the first as well,
  and with two crashes that cost the section its quorum (11653; `TestANewcomerKeepsItsPlaceWhenItsClockSteps`). It now counts its knocks.
- A section that was down while a neighbour merged could not prove the merged key. It had never followed the other side, and a question to a
  neighbour passes no relay that could add a vouch. It now asks its other neighbours (15065; `TestASectionThatSleptThroughANeighboursMergeCatchesUp`).
- A reserve signs nothing, so it never synced, and a crash took its chain back to keys that had expired. For the only anchor that needed an operator. A
  node now syncs whenever a key that it follows changes (17813; `TestAReserveKeepsItsTrustThroughACrash`). This too the simulated operator had hidden.
- A newcomer took turns between the founders and one neighbour, who had all gone, and never asked its seeds again
  (227; `TestANewcomerGoesBackToItsSeedsWhenAllItKnowsHaveGone`).
- A newcomer that was told to leave exited at once, was admitted on its last knock, and was seated dead beside a hostile member. It now stays until it
  has heard that nothing came of the knock (5737; `TestANewcomerThatLeavesSeesItsKnockThrough`). We had seen it several times as "beyond the assumptions", and let it be.
- **A handover stalled for good.** One member took a forked stream's message under a key that was in its grace. The others had inherited a later key, and
  so called that one retired. With one member dead they needed the holder's report, and could never take it. A stalled handover now fetches the history
  behind the inherited key from its section (1601; `TestAHandoverTakesEvidenceUnderAKeyThatItsMembersSkipped` in `internal/protocol/core`).
- **An evicted anchor lapsed for good.** It drew a place in a section of which it held only an expired key, and moved at once. That gave up the live keys at
  which a trail could start, and a checkpoint needed its own signature. An anchor now follows its old section until it has proved a fresh key at the new
  place (484 and 2374; `TestAnEvictedAnchorTakesItsTrustToItsNewPlace`). With the fix both seeds run as before up to the same draw, and then pass.
- A leaver waited for ever in a section of four with one silent member (3871; `TestALeaverGetsOutOfASmallestSectionWithASilentMember`). See [merging.md](../merging.md).

## Receipts that came 30 s after a heal

`harsh-outages.json` failed three runs in four, by a second or so: a few streams got their receipts together, 30 s after
the partition had healed. That is when the first eviction comes, so we read the node for a state that only a handover
would mend: lanes, the throttle, rounds. Wrong side. Sixteen shortened runs with a log line for each call showed that
in the missing half minute no node heard from those clients at all.

A stream passes over each member that refuses it, and starts again once all have. A member that *fails* was benched but not
passed over. So after a long refusal the only member left was a dead one, and the stream asked it again and again until a
handover brought a new face. One silent member could have done that on purpose, for good. A failure now uses up a turn
too (`TestADeadMemberDoesNotProlongARefusal`). The simulator missed it because its applications are not the client library.

## A receipt kept from a client that never resends

`harsh-attack.json` without resends failed three times, twice on the very same message, which was sent 0.3 s before the silent attackers began. The
audit then lost three receipts in the same way. We infer, without logs, that the member had accepted the message and then fell silent. The section
delivered it, but the client's only line to the receipt ran through that member, which still answered pings.

A stricter ping would have beaten our own attacker and no other. A resend after a longer wait would have emptied the tests which show that the network
redelivers by itself. So there is a new call, `Receipt`, with which such a client asks a random other member every few seconds. It refuses unless the
receipt has already come. A receipt under a superseded key is signed again, and that does carry along whatever else the outbox holds, which we did not see until
the review. The workload then passed, in the one run that it has had.

## A flipped bit that passed for a torn write

Damage to the last record of the store's log lost that sync in silence, so a member could forget what it had signed. We knew
when we wrote the log, and believed that closing it would take a second sync. The test of corruption chose the last record but one, so it
could not show it. Each record now ends with a block of parity, in the same write ([storage.md](../storage.md)).
`TestRotInOneBlockOfTheLogLosesNothing` damages each block in turn.

## Receipts that were late after a partition, under attack

The same workload also had late receipts for messages sent during its partition. Five cores cannot run it, so we put its attackers, joins and partition in the
simulator, and timed each call that stayed open at an honest member. The simulator had never done that: without resends it asks only that mail arrive.
In the first seed some receipts came 21 s after the heal. That this is what happened on real processes is an inference.

- **A made-up key held up a real one.** The mail had been delivered at once, but the far section had changed its key meanwhile. There is one fetch for each section,
  and forged receipts keep it going for ever, at its slowest: an attempt every 3.5 s, guarded one time in four. The real key waited its turn for 12 s, though fellow members
  had it. Now a fellow that shows a receipt is asked for its key at once, and so is the section, once a guarded answer has shown that the key is real (`TestAMadeUpKeyDoesNotHoldUpARealOne`).
- **A receipt that came with a sync or a proposal answered no call.** The member trimmed its outbox, and left its client waiting until the stream's next turn
  (`TestAReceiptThatComesWithAProposalAnswersTheCall`).

In four seeds the last receipt had come 16, 10, 8 and 12 s after the heal, to the nearest 2 s below. With both fixes it came after 6, 2, 2 and 8 s.

The review of `Receipt` found that anyone could call it, and through it have a receipt signed again without limit. It now takes the sender's pass, counts against the cap on bandwidth,
and serves what the member has, forked streams included. A member that forges an answer is not asked again for an hour. If the receipt has been kept until its key retired, the client sends again.

## A neighbour whose known members had all gone

Seed 65 failed P4 when relays began to chase, which only gave it another run. During a partition every member of one section had been replaced. Afterwards its parcels reached the
neighbour, which asked for their key from the members that it knew, all gone. It now asks the node that handed it the parcel (`TestMailComesFromANeighbourWhoseKnownMembersHaveAllGone`).

## A flipped bit in Pebble's manifest

Pebble takes any damage to its manifest for a torn write, and opens the tables that it had before. If that undid the table that began a run, the store looked for the
run before in its log, found nothing, and started without all that had been synced since, in silence. Review found it, by asking what the new log takes on trust.
The tests of corruption flipped only bits of values. The store now refuses to open if its log has a block from a later run than its tables
(`TestRotInTheManifestIsNeverSilent`). Losing a later table was always noticed, or made good from the log.

## A renewal that only one member had made in time

Seed 1135 left a section expired, and checkpoints did not help. It had signed its renewal just as its key ran out, and only the member with the slowest clock moved on.
A power loss then took the link from the others' memory, and too few were left under the old key to sign it again. They fetched it, but reported a renewal to the operator only
if they had put the link together or been handed it in answer to a vote, so the new key never had enough witnesses. A member now reports the key that it decided on, however the certified link reached it.
With that change the seed's frames are the same up to the first revival, which now signs for the new key. Earlier scripts let a key expire for all members at once
(`TestASectionIsRevivedThoughOneMemberRenewedInTime`).

## Three that a review of the work on scale found

- **One member could put off every takeover for good.** It called mail of its own stuck, which closed the others' lanes, and then showed the receipt, which opened them.
  Each opening started again the wait of every parked errand, so a message that it had accepted was never delivered. No attacker in the lab sends `Stuck`.
  An errand that has been let out twice now goes at once, and tries every width before it is parked again (its test went with the old message path, in d4ba0f86).
- **Slack was paid at every attempt.** With a linger of 150 ms and black holes on a long path, 3 seeds of 15 broke P4. Every scenario had run without a linger.
  Slack now goes only to a first attempt and a first hop (its test went with lingering, in 65e2e9d5). Silent members still cost more time with a linger than without.
- **An inventory was a way round the allowance.** A key's first leader could offer one at any time, and members fetched all its outboxes. They now give it up
  once the account for syncs is spent, and compare in pairs if there is a handover (`TestALeadersSnapshotIsNoWayRoundTheAllowance`).

## The last node of a network left with the mail

Seed 7391, the only failure of 10,000 at ba76291, ended with a key whose one member had gone. **Delivered mail was lost to the network.** It was still on that node's disk,
but the node had reported a clean leave, which tells an operator that the disk may go. We suspected the new handover and heartbeats, which had only given the seed another run.

The rule was as old as the protocol: the last node of a whole network left at once, since there was "nobody to hand over to". Here the only anchor was cut off for longer than a key's lifetime, so
no newcomer could get a checkpoint, and one member after another left while the newcomers waited outside. No script had the last node leave, and seeds seldom do: they ask a node to leave only
while plenty are running, though they count newcomers among those.

The exception is gone. The last node serves on until a newcomer has been seated and has activated, as any leaver does. If none comes in two minutes, the process exits with an error and keeps its seat.
In the seed the anchor returns, the newcomers get in, and the node hands over to seven of them (`TestTheLastFourNodesOfANetworkWaitForAnHeir`).

## Unread mail was on the disk twice

Seeds 4336 and 6457 at c3d1e6c passed the bound on disk with no attacker at fault. A count by table showed a flood's bodies both in their inbox and among those kept aside, where no sweep
takes them while the key's root names them. A body that enters its box drops its copy only if a flag says that there may be one, which saves a read for every message. The flag was wrong in two cases:
it was lost in a restart, and a release, which a handover may undo, never set it.

A node now starts with the flag set if anything is kept aside, and a handover always drops the copy that it has just read (`TestABodyThatWasKeptAsideBeforeARestartIsStoredOnce`, `TestABodyThatAHandoverBringsBackIsStoredOnce`).
To have releases set the flag would have put that read on the ordinary path.
