# Healing by destination

**Decision.** Only proof that the route is cut excuses a standby's turn. The section before the cut signs over the standby's own nonce, and one such certificate covers every destination behind that cut.
The same section tells the source's leader when the cut ends, and the leader then offers the backlog through the relays.
[The protocol](../docs/peer-protocol.md#an-outage) has the rules, and [the model](../model/healing_test.go) has been searched in full.

## The problem

At the end of a partition the simulator's machines need 31% more CPU with 25 of them, and 77% more with 300, which fills them. The backlog itself drains at under half the usual price for a message.
The rest goes with members times dark sections. Each member [takes a turn](dark-sections.md) at all accepted mail in each lap. It searches for each dark section's members, first narrowly and then wide, and offers each outbox alone.
At the healing all those offers get through, each over a new connection and into a tiny round of its own.

Tuning did not help. On three seeds 249, 93 and 204 messages were late. With one poller for a section that was 244, 523 and 236, and with no repeats to silent peers as well 100, 213 and 465.
With no standby turns at all it was 36, 74 and 66. But P4 against a hostile leader rests on those turns.

## Why a standby cannot simply watch its leader

A leader that keeps mail back looks just like one whose destination is dark. So a standby needs evidence that the leader cannot make, or must try for itself.

| Option | Why it lost |
|---|---|
| Take the leader's word, or its copy of the probe | It can probe falsely for ever. |
| Let a few members audit for all | Accepted mail may be with only a third and one honest members, and a third of the destination may be hostile. So every holder needs its turn. |
| Watch for receipts | The leader can serve some streams, or its own, and no others. |
| Keep the turns, and share the census that one member has found | Any relay can give a past census. Nothing shows that a census is the newest, so each would still search. |
| Keep the turns, and put them off while somebody says that it carries the backlog | That thins the crowd at the healing, but saves nothing during the outage. |
| A neighbour signs a dated statement, as for `Busy` | A leader can hoard statements. Clocks may differ by minutes, and the 30 s would then depend on theirs. |
| Have relays merge the members' equal questions | A merged packet may have left just before the healing, at each hop. And every member would still dial. |
| **A quorum signs over the standby's own nonce** | Chosen. It needs no clock, and cannot be hoarded. |

## What was built, and how it differs from the first design

[The first design](#the-first-design) had a dark section's neighbour certify it, and sent each backlog as a manifest. Working through the stand-in changed four things.

| First design | Built | Why |
|---|---|---|
| A neighbour of the destination certifies. | The section before the first cut on the route does, which may be the source. | Half of the stuck mail is on the small side of a partition, which reaches no neighbour of its destinations. And a source has one to four cuts, where it may have a hundred dark destinations. |
| A manifest for each destination | One offer for each outbox, through the relays | With 600 sections a source has about one stuck message for each destination (calculated). Offers that leave in one turn share a frame and a round already. |
| The leader shows certificates to all, every 2*T*. | A member asks once, 5*T* before its turn. | That is 5 frames a second in place of 25, and one nonce in place of four. |
| The neighbour watches all the time, and the lap shrinks to 10*T*. | It pings after it has seen the nonce, and the lap stays. | It can then sign nothing after the healing. The excuse's 5*T* take the place of the 5 s of neglect, so the sum is still 30 s. |

The budgets and timers that the first design would have removed therefore stay. They serve mail that is lost or late without an outage, and turns without an excuse. So the product grew, by about 600 lines.

**What is given up.** A cut in the middle of the route excuses a turn even if there is a way round. The promise counts that as an outage, and an honest leader takes the way round at once.
But behind a hostile leader such mail then waited for up to five laps, until a member took a turn regardless. It had taken one lap. [Detours](#detours) have restored part of that.

## Results

The simulator ran the stand-in on `vm2` for a minute, with its steady churn and no history. A sixteenth of the addresses were cut off from 20 s to 40 s. Each figure is one run.

| 64 machines | Before | No turns at all, which is unsafe | Built |
|---|---|---|---|
| Cores in the second half of the cut; 20.4 without a fault | 23.6 | 21.4 | 21.6 |
| Cores in the 10 s after the healing, which have a fifth more receipts | 31.2 | 26.8 | 24.5 |
| Ends of handshakes a second, then | 4,909 | 2,648 | 1,272 |
| Frames a second, then | 53,400 | 42,900 | 39,800 |
| Outboxes that standbys took up in a second, before and after | 1,386, 533 | 82, 61 | 31, 4 |
| p99 of the mail that was sent in those 10 s (ms) | 2,837 | 1,414 | 1,318 |
| The slowest receipt (s), which includes the cut | 24.3 | 27.5 | 23.6 |

So the excuses by themselves gain about what the middle column does: 4.4 of the 10.8 extra cores. The leader's share is another 2.3: it sends no wide questions behind a cut, and the members take no early turns there.
What is left is about the price of the backlog's receipts.

| Further runs of what was built | Before | Built |
|---|---|---|
| 25 machines: cores in the 10 s after the healing, over those without a fault | 34% more | 14% more |
| 300 machines, likewise. They have 22% more receipts then. | 77% more, at 252d2197 | 31% more |
| 300 machines: the busiest, then | Full for 20 s | 64% |
| 300 machines: the last receipt after the healing (s) | About 14 | About 5 |
| 200 real processes with a quarter cut off: cores after the healing, and 1.3 before | 1.88 | 1.55 |
| The same: the slowest receipt (s), of which 20 are the cut | 22.2 | 21.3 |

The two runs of 25 and of 300 had their cuts at different times. Two later changes were measured on 64 machines:

| Change | In the 10 s after the healing |
|---|---|
| The backlog's releases ride with other frames. | 1,500 frames a second carry only releases, where about 2,100 did. Those two runs differ in more than this. |
| A member that coordinates behind a cut sends no wide question once its own turn has been excused. | Ends of handshakes fell from 1,807 a second to 1,138, and cores from 25.0 to 24.1. |

**What is left.** A source's first stuck message is neglected after 5 s, and the first excuse comes after about 8 s. So each source still has about ten turns at it, which send most of the outage's wide questions.
[Probing after *T*](healing-early-probe.patch), and not after the coordinator's first timeout of up to 3 s, left the first 10 s as they were, since the relay needs that long to find its neighbour dark.
It halved the later turns, and saved about 1% of the CPU. It was not kept: on busy machines many receipts take over *T*, and two probes a second would add up to a tenth to the frames (calculated).

**Sections that are themselves cut in two gain nothing,** since no neighbour finds them dark, and they cannot sign. [CR1](bugs/CR1.md) and [CA1](bugs/CA1.md) have the tries for those.

## A slow destination after the healing

With all the above but the last two changes, the stand-in failed on 100 real machines that were a sixth slower than before. 395 messages were late, for about a dozen sections.
Wide questions and their answers stayed at 30,000 frames a second for 20 s. The simulator's even machines had hidden that: its backlogs were in before the excuses ran out.

An excuse ends a few seconds after the healing, and every standby of every source then takes its turn at whatever is left. A narrow search that took over *T* went to the widest, and so did each search for a census that had not changed.
All that landed on the slow destination, whose leader also dialled each standby.

| Change | Why P4 holds |
|---|---|
| A standby asks its leader for the census before the relays. | Any relay could give a past census too. A silent leader costs no time, since the wide question leaves when it did. |
| A standby's offer asks for a `Confirm`, and one that gets it asks no wider. | One of the holders faces an honest node of any live census. If that has gone, the holder finds the new census and offers to over a third of it. |
| A loaded leader ignores an offer of mail that it is recording, or for which it has just asked. | In the second case the member that passed the offer on stands in, as it does for a hostile leader. |

The simulator starved 30% of 25 machines from just before the healing, under heavy churn. That is harsher than the real run, and leaves every section near the edge of its quorum. Each figure is one run.

| From 10 s to 20 s after the healing | Before | The first two | All three |
|---|---|---|---|
| Frames a second that start with a routed question | 2,056 | Under 1,034 | 976 |
| Ends of handshakes a second | 2,112 | 1,847 | 1,665 |
| Cores, which are 8.2 without a fault | 13.2 | 12.6 | 12.0 |
| p99 of the mail that was sent then (s) | 12.4 | 13.4 | 16.5 |

So the questions about halved, but that run's waits did not improve.

**The first two changes were taken out again, since the second breaks P4.** They are in [a patch](healing-confirmed-offers.patch). Two reviews each found a way round its argument. Neither was run.

- The holders need not face the same census. A hostile leader gives some the census of one live key and some that of the next, whose seats have shifted by one. It can then choose nine holders that each face a liar. The liars confirm, and nobody asks wider, in any lap.
- A holder may face two nodes, and any one's confirmation counted. So a liar could answer for an honest node that has gone.

[A sound form](facing.md) is now built.

[Relaying no offer in a turn](healing-no-relayed-offer.patch) gave 1,333 questions, 1,686 ends and 12.6 s, and was not kept.
The standbys' offers themselves are left: about 770 a second there. Each costs the destination a handshake, and perhaps a round in its leader's place.

## Detours

An excused member sends one narrow probe round the cut for each destination of accepted mail that lies beyond the dark section. An answer ends its excuse for that destination, so the mail takes one lap again.
It still takes up to five if a relay on the way round drops narrow packets, if over eight such destinations have mail, or if the source's machines are over 40% busy.

| Option | Verdict |
|---|---|
| A certificate for each destination, from its own neighbour | Not built. Every member would fetch and check a key for each dark destination, and the small side of a partition has a hundred. |
| Probe once the certificate has come. | A certificate can come 1.5*T* after the healing, and every probe is then answered. One member took up all 40 outboxes of `CostsNoTurnsOnEitherSide`. |
| The probe lists the dark sections to avoid. | The next relay meets another dark section. Correcting the cut's bit last avoids them all, and takes one byte. |
| **Probe with the nonce, and again only if another cut is certified than was reported.** | Chosen. |

On 50 simulated machines the second half of a cut took 30,400 frames a second in place of 29,700, 418 ends of handshakes in place of 262, and 17.9 cores in place of 17.8.
The 10 s after the healing took 848 ends in place of 676. Without `Reopened` they took 868, so that message gains little there. It is meant for a backlog that lasts, and that was not measured.
[The failure on 260 machines](busy-turns.md) had too many handshakes already, so busy machines send no detours.

## The first design

*T* is the timeout, which is 1 s on calm machines. S is the source, D the destination, and N any neighbour of D.

### First design: messages

| Message | From, to | Content |
|---|---|---|
| `Nonce` | A member of S, to its leader | 16 random bytes. It answers each `Excuses`, so it is sent only during an outage. The member keeps its last four, each with the time of drawing by its steady clock. |
| `Probe` | The leader, routed narrowly to D | The Merkle root of the members' latest nonces. It is today's `Ask` for a census, with that root added. |
| `Tell` | D, or the last relay in N | From D, the census, as today. From N, the census as in `ListDark`, and a `Darkness`. |
| `Darkness` | | N's key, D's prefix, a root over the roots of all probes in one batch, the path to this probe's root, and a quorum's certificate of N. The relays add the trail to N's key, if the leader lacks that. |
| `AskDark`, `DarkVote` | N's leader and its members | One round for each batch, which covers all of N's dark neighbours. It writes nothing to disk. |
| `Excuses` | The leader, to each member of S | The path to that member's nonce, and the latest `Darkness` and census for each dark destination. The first has none, and only asks for a nonce. |
| `Manifest` | A carrier, to one member of D | Up to 256 of today's offers in one frame, each a stream with its certificate. It replaces the single offer. |
| `Fetch`, `Messages` | D's coordinator and the carrier | Today's `Greeting` and its answer, for all streams of a manifest at once. D records them in one round, and returns the receipts in one frame. |

### First design: the neighbour

A member of N watches the members of D that [face](../docs/peer-protocol.md#4-a-retry) it. While `AskDark` keeps coming, it pings those once in each *T*.
It signs only if none of them has answered for 2*T*, and it has pinged them in that time. Its leader starts a round at most once in each *T*.

**Invariant.** A quorum of N has a third and one honest signers, and they face over a third of D. So no certificate is made later than 2*T* after D's honest members can be reached.

### First design: the source

Each member has one record for each destination for which it holds mail without a receipt. That replaces all state of retries that is now kept for each outbox.

| State | Who | What it does | Leaves when |
|---|---|---|---|
| open | All | Mail goes by the relays, as now. | The leader has had no receipt from D for a timeout, while one is due: *probing*. A standby's oldest mail there is neglected: *auditing*. |
| probing | The leader | Routes a `Probe` every 2*T*, and sends `Excuses` with the answers. Once it has a census, it also pings one member of D in each *T*, each time another. New mail joins the backlog, and is not relayed. | A member of D answers: *carrying*. |
| carrying | The leader, or a member in its turn | Has the backlog certified again in one round, if the key has changed. Sends manifests to that one member. At most two await their `Fetch`, which comes even if nothing is wanted. | Each stream has been offered once, or the partner has been silent for 2*T*. The leader is then *open* if nothing is left, and otherwise *probing*. |
| auditing | A standby | Nothing, until its turn. It then checks its `Darkness` for D. If that is good, it skips the turn. Otherwise it searches as today, and is *carrying*, to the members that face it. | It holds no neglected mail for D. |

A `Darkness` is good if N's key counts, N neighbours D, the prefix holds the mail's address, and the paths lead from a nonce that this member drew at most 8*T* ago.
A member checks one only at its turn, so that is one certificate for each dark section in a lap.

These rules look like details. The model breaks the 30 s without any one of the first four.

1. **Only a `Darkness` excuses a turn.** No receipt, promise or sign of progress does.
2. **Every member has its turn,** and audits the mail that it holds itself.
3. **A member offers to the same seats in every lap.** Any further member that it tries is in addition to those.
4. **A carrier offers each stream once in its turn, and goes on to the end.** It takes accounts in turn, and the oldest first within each. It does not wait for the receipts of one manifest before the next, since some streams may never get one.
5. **A member takes one turn a minute whatever it holds,** by its seat, with the census from `Excuses` and a narrow search. So a captured N delays mail, and cannot stop it. The same goes for a cut between N and D alone.

If no `Darkness` can be had, the members take their turns as they do today. That is so if all of D's neighbours are dark too, if a relay drops the probe, or if D has lost its quorum but most members still answer.
A leader whose probe gets no answer repeats it wide, as its search does now. So the new part can fail only by being as dear as the old.

### First design: the 30 s

| After the healing, with a hostile leader | Seconds |
|---|---|
| N may still sign | 2 |
| The last certificate counts | 8 |
| A lap of turns, which must shrink from 15 s | 10 |
| The holder's wide search | 2.5 |
| Its partner leaves the manifest to D's leader | 1.5 |
| Left for the keys and the rounds, as today | 6 |

Without an outage there is no certificate, and the 5 s for neglect take the place of the first two rows. A lap is 10*T* whatever the number of seats.

With an honest leader, the newest certificate is at most 3*T* old at the healing, and N signs for up to 2*T* more. So the leader has at least 5*T* to itself.
If its backlog takes longer, members join at two or three in a *T*, as their turns come. Load lengthens *T*, and so that time.

### First design: what goes

| Now | Then |
|---|---|
| `retransmits`: its list, `offered`, its timer, and `answered`'s count of alike deliveries | The state *probing*, and one timer for all destinations |
| The budgets `LeadersOffers` and `MembersOffers`, and `offerGain` | A destination has one probe or two manifests in flight. |
| The budget `takeovers`; `probed`, `reached`, `faced`, `owes`, `goOn` and the timer `more`; `loadedProbes` | A turn is one manifest after another, or nothing. |
| A delivery's `timer`, `retried`, `tried` and `offered`, and its state `overdue` | The destination's state, and a carrier's cursor |
| `offerUnlisted`, `withheld`, `probeAnswered`, `relayed` and `requested` | No offer goes by the relays. The probe brings the census. |
| `searchAgain`, `relocateEvery`, `persisted` and the budget `again` | The probe is the leader's search, and is repeated anyway. |
| `maxCertified`, and a round for each outbox in `certifyAgain` | One round for a manifest |

The turn's timer stays, and so do `widenSearches`, `confirm` and the relays' budget for wide packets: a turn without an excuse needs them. `keepCertificate` stays.
The design adds one round, one timer at N, and the messages `Nonce`, `Excuses`, `AskDark` and `DarkVote`.

### First design: what it should cost

For one source of 25 and one dark section seven hops away, in a second. A narrow question takes 14 frames there and back. One of the widest takes over a thousand.

| | Now | Then |
|---|---|---|
| Routed questions | 2 narrow, and 2 wide from the third turn on | 0.5 narrow, and 0.4 from the forced turns |
| Attempts to connect | 3 or more | 1.4 |
| Within the source, for all dark sections together | None | 24 frames |
| At N, for all sources together | None | 48 frames, 25 signatures and 25 pings |
| New connections at the healing | One for each member whose offer is on its way | 1 |
| Rounds at D for that source | Up to one for each offer | 1 for 256 streams |

D's leader should also let the manifests of several sources share a round, as it does with parcels.

## What the model found

These figures are of the first design. The model has since been changed to skip turns in a row, to relay the leader's offers, and to have a way round.

Three sections have three honest members and a liar each, and the source's liar is its leader. There are three streams, with two in a parcel, and each is held by any two honest members or all. The two oldest may never get a receipt.
The leader may get a certificate whenever N would sign, hoard it, show it to anyone or nobody, and serve any stream at any time. The healing comes at any tick. One turn falls on each tick, and each honest step takes one.

| Case | Ticks until all is recorded | States |
|---|---|---|
| A hostile leader | 12: the certificate's 5, a lap of 4, a search and two parcels | 145,088 |
| And a captured neighbour, with one turn in three forced | 15: three laps, a search and two parcels | 123,431 |
| An honest leader | 5, and no standby takes a turn | 3,457 |

Each bound is exact: with one tick less the search finds late mail. So the terms add as the table of the 30 s has them. In particular **a skipped turn costs a whole lap on top of the certificate's life,** which is why the lap must shrink.

| Planted flaw | Verdict | Moves |
|---|---|---|
| A standby takes the leader's word that D is dark | late | 15 |
| A certificate counts from when it is shown | late | 15 |
| It counts by its signers' clocks | late | 15 |
| A third and one of N can certify | late | 15 |
| N's members all watch one member of D | late | 15 |
| A receipt for any stream excuses a turn | late | 15 |
| Only a third and one of the members take turns | late | 14 |
| All members offer to one | late | 14 |
| A member offers to the next seat in each lap | late | 15 |
| Each parcel starts at the oldest stream without a receipt | late | 14 |
| No turn is forced, and N is captured | late | 17 |
| An honest leader sends each stream alone | later than its bound | 7 |
| Nothing excuses a turn, as today | a standby repeats the leader's work | 2 |
| A certificate lasts only until the next is due | a standby repeats the leader's work | 5 |

Three of these were natural first choices. Witnesses do for `Busy`, but here the liars need only the one honest member that faces a liar of D.
Rotating partners seem fairer, but two holders on either side of a lap's end then meet the same liar. And "oldest first" alone lets streams that are refused bury the rest.

## What the model leaves out

- Sections have four seats, and all the same number. The seconds above scale its terms, and are not searched.
- An honest search succeeds in one tick once the outage is over. The [cost of many dark sections](bugs/DN1.md) therefore stays, for turns without an excuse.
- A nonce is only the time at which it was drawn. The Merkle paths, and the trail to N's key, are taken as sound.
- No key changes, and the round that certifies a backlog again is part of a parcel's tick.
- An honest leader renews its certificate in every tick, and holds all the mail. What it lacks waits for a holder's turn.
- Nothing costs CPU. Whether the healing becomes cheap is for the simulator to show, with `make heal` and a partition of 300 machines.
- Mail that is not yet accepted is its client's to send again, and clients' questions during an outage are another matter.
