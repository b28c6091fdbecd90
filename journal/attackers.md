# Attackers, and what they broke

**Decision.** An attacker is a wrapper round the production state machine, with real keys, and must count what it did, so that it cannot pass by doing nothing.
This holds. The fixes to relays and syncs below were made to code that [the second message path](message-path.md) and [the closing state](closing-state.md) have since replaced.

## The problem

The protocol passed its simulator's scripts with honest faults: crashes, partitions, lost frames. The promises are about
liars too. We needed enemies that hold real keys, run in both the simulator and real processes, and cannot pass by
doing nothing.

## How an attacker is built

| Option | |
|---|---|
| Switches in the protocol's code | Not tried. They would ship in every node. |
| A second implementation | Not tried. It would have to join, follow the chain and hand over just to keep its seat. |
| **A wrapper round the production machine** | Chosen. The machine keeps the seat. The wrapper decodes every frame and call both ways, and reads the machine's disk for what it knows. |

The forger and the holder of an old key differ only in where their signatures come from, so they share one way of
peddling them: to relays, inboxes, outboxes, voters, senders and readers.

Each attacker counts what it sent and what came back, and the scripts name the counts that must not be zero. That paid
within the hour. Rounds began to name their voters, the attackers' proposals named none, and nobody voted on them. No
promise was broken and every check passed; only "never counted proposals declined" showed that the attack had gone
blind.

## What broke

No attacker got anything false accepted, or lost any mail. All that they broke was progress. Each attack was written
after reading the code, and all but the last three were foreseen from that reading.

| Attack | What happened | Fix |
|---|---|---|
| A leader proposes a renewal, trying birth times until the next key makes it the leader again. | It kept the lead 88 times of 88, and nobody could join, leave or be evicted. | The first leader follows from the generation, which nobody chooses. |
| A relay answers a retry with junk, or races a spent copy ahead. | With 8 of 25 in every section doing so, the first message had not crossed 13 sections after 30 s. | Guarded answers, below. A copy with fewer hops is now sent on too. |
| A relay answers a client's question with a false proof. | The client's own node passed it on, in 9 seeds of 30. The client refused it, but would be sent the same way again. | The node vets the answer, and proves from its own archive where it can. |
| An old quorum signs a branch without end, a page at a time. | Each page restarted the fetch's timer. 30 seeds that take seconds had not finished in a minute. | An attempt gets 8 pages and 3 s. Then another source goes on from the same tips. |
| A member lists one box 4,096 times in a sync. | Weighing the claims took cubic time, and those seeds did not finish either. | One claim for each peer and box. |
| A member makes up an endless hash tree. | At 1 ms of latency, 1.6 million events in one simulated second. | 1,024 questions a second for each peer. |
| A member answers every question with a full list, which promises another page. | Seen by reading, after a campaign had grown to 14 GB and stopped finishing seeds. | One further page a second. |
| Junk on every narrow attempt, against a client that waits 3 s. | Its node reached a guarded attempt after just 3 s, by when the client had moved to another. | A bad answer widens at once. |

### Guarded answers

A retry goes to several nodes at each hop, and its answers retrace the path. A relay cannot check a distant receipt, so it
passed on the first 24 different answers from each next hop. One liar anywhere could fill that allowance for all the
honest relays behind it. These options were weighed by reasoning, and only the last was built.

| Option | |
|---|---|
| A larger allowance | The liar sends more, and every hop multiplies it. |
| Answer the origin directly | A receipt gets through, but a trail of vouches is gathered on the way back, so a stale verifier is no better off. It also makes nodes dial whatever a packet names. |
| Let the origin walk the path itself | Trusts no relay, but it is a second way of routing, with a connection for every hop. |
| **Answers signed by a member of a key that a trail confirms, one for each member** | At most one answer for each seat, whatever the liars send. |

A whole trail with every answer would cost over 200 MB for one attempt of width 11 across 13 sections (calculated), so a relay
sends it once for each packet. Only widths 6 and 11 are guarded: narrower attempts need no vouches, and so still pass a
section that cannot vouch.

## Planted bugs

`make mutants` patches the source through a build overlay. Four of the first 21 bugs were not caught as they should have been, and one
more had no check that could catch it. That showed what the checkers were missing:

- **Trimming on one peer's word**, and **recording a parcel unchecked**, harm one member, and the others cover for it. A
  check of outcomes sees nothing. The simulator now looks at each write: no honest node may store a forged payload, or
  trim a message that no inbox has. The first of these also caught **a missing sender's signature**, which had shown only as a refusal.
- **Junk answers** were sent on only half the retries, which on a short path was not enough. The attacker now floods them all. Even so a short path may have a way with no liar on it,
  so this bug is tried across 13 sections.
- **Activating from too few** loses mail only if its few holders then leave. The simulator now checks that whoever
  signs under a key has all that was attested under earlier ones. With 12 handovers the scenario caught this bug only by luck,
  and a later change let it survive. With 60 it was caught under 8 seeds of 8.

## On the second message path

Attackers that compiled were not yet attackers. With the messages merely renamed, the whole suite passed but for a counter and two
checks that an attack had fired. A node no longer reads a parcel's links until its certificate comes, so `plant_trail` planted nothing.
Mail goes from leader to leader, so a black hole that did not lead saw little of it. And the tests of takeovers killed the member that
the client had called, which no longer carries the mail: it arrived after 1.2 s, and after 6 to 8 s once the leader died instead.

With that mended, and with attackers that claim the best score, four faults showed:

| Fault | How it showed | Cure |
|---|---|---|
| A destination's hostile leader could use up the four greetings that a parcel's source answers. | Behind black holes mail never arrived, in eight tests. | The member to which the parcel was offered has four of its own. |
| A client believed one member that said to wait for 5, 10 and then 20 s. | With 8 of 25 saying so, mail missed P4 on an idle network. | It reaches more than a third of the members within 30 s, whatever they say. |
| New links rode with a receipt's release, which may wait 3 s. The members were asked to certify the key sooner, and fetched them. | P5, in 4 of about 160 seeds. | The links are queued as soon as they are learnt, and so ride ahead of that request. |
| A leader is blamed only if it has had nothing at all accepted. | Hostile leaders stayed. | It is now judged by its faults ([K42](bugs/K42.md)). |

## Checks that were wrong

- An honest relay was blamed under P5 for the links in an attacker's parcel. Cargo that a hostile node has handled is now exempt.
- A certificate under an expired key was counted as a cheating sender's message getting through. No verifier had accepted it.
- All readers had to be caught up at the same instant, though each moves on every 3 s. Each must now catch up at some time within the 30 s.

One check was wrongly taken for wrong. A silent reserve at the head of the queue kept the seats behind it empty, and for a
few minutes the check allowed that. The rule for seating was mended instead. The check now allows only what is said below.

## Left as it is

- **A silent reserve that is next in line for a section's last seat** keeps it empty, if seating it would leave fewer than two ready
  members to spare. Passing over it would let a leader choose who sits, by leaving out statements of readiness.
- **A relay that answers promptly with junk** keeps its good record, so messages through it go on costing a retry. It is now left once another of its section has answered an offer ([PR8](bugs/PR8.md)).
- **A made-up key is cheap to name and dear to look for.** With 3 forgers in each section of 10, on a path of 6 sections, the network sent
  504,000 frames where it sent 35,000 with as many silent members. A search now stays narrow while the section keeps answering. On a
  path of 3 that cut 77,000 frames to 44,000, and under old keys 57,000 to 29,000. Nothing was late, but the simulator does not
  charge for CPU, and real processes do: see `harsh-attack` in [the runs](test-runs.md#real-processes).

## What each attacker does

Each is in `internal/lab/attack`: a wrapper round the production machine, with real keys that its group pools.
The same code runs in the simulator (`--faults forge`) and, for those that the format names, in workloads (`"do": "forge"`).
All that they know of the messages of a sync is in `sync.go`. Those that meddle with mail claim the best score, so that they lead their sections and are their neighbours' next hops.

| | What it does |
|---|---|
| `silent` | Greets and answers pings, but never signs, stores or forwards, and leaves clients hanging. |
| `forge` | Invents, alters and replays messages, forwarded calls, parcels, proposals, certificates, receipts, acknowledgements, links, vouches and checkpoints, to peers and to clients. |
| `equivocate` | Proposes two successors, backs whatever each member wants, signs unseen, and seeks certificates for two messages with one number, under key after key. |
| `old_key_fork` | With all the secrets of an old key, offers everyone a rival branch, sometimes without end, and mail and receipts under it. |
| `black_hole` | Confirms packets and drops them, and greets the source of each parcel and offer as if it had arrived. Floods wide questions with junk answers, and races spent copies ahead. |
| `lie_in_sync` | Hides, invents and overstates boxes, names trees that it never gives out, and shows bad evidence. As the leader, proposes such a state, with true or forged reports. |
| `usurp` | Whenever it leads, proposes a renewal that would make it the next leader too. |
| `withhold` | Has streams of its own certified, keeps the certificates, and forks each at any number. It then plants their starts in some inboxes: at once, in a handover, under a new key, or as the old one retires. In syncs it shows only their last pages. |
| `choose_birth`, `rewrite_join` | As the leader, dates a key nearly as far ahead or back as is allowed, or lists newcomers at its own endpoints. |
| `plant_trail` | Brings its fellows each new distant key first, with a trail that nobody signed. |
| `spoil_links` | Relays promptly, and spoils one signature in the links that it carries. |
| `storm` | Leaves whenever it is listed, and shows its old tickets whenever it is not. |
| `phantom_ack`, `litter` | Acknowledges streams that never existed, or fills disks with evidence of forks. |
| `censor`, `claim_full` | As the leader, serves half of the senders. It ignores the rest, or tells them that the section is full. |
| `dawdle` | As the leader, takes each step of a message's way only after 0.7 of a timeout. |
| `never_relay`, `greet_idle`, `drop_half` | As the leader, lets no parcel leave; or greets every parcel and ignores its certificate; or loses half of what it is sent. |
| `claim_busy`, `raise_lag`, `hide_lag` | Says in every receipt that its section is busy; or in every vote that the proposal waited an hour, or not at all. |
| `stall_clients` | Tells every sender to wait, with its section's last word that it was busy, and does nothing. |
| `junk_parcels` | Sends its leader half a mebibyte a second of parcels without certificates, in other nodes' names. |
| `poison_table` | Reports made-up keys of the neighbours. It needs over a third, and is only in `beyond_test.go`, which measures [how far harm spreads](security-analysis.md#how-far-the-harm-spreads). |
| `stuff` and four variants | Fills its fellows' outboxes with mail that it never carries: at all of them, at too few, in two versions, in thousands of streams, or through syncs. Only in `stuff_test.go`. |

Each counts what it sent and what came back. A scenario fails if a count that it depends on is zero, and a workload
if an attacker counted nothing.

## What attacks each promise

Tests are in `internal/lab/sim` unless another place is named. Names that end in `.json` are workloads.

| | What the simulator checks in every run | What attacks it |
|---|---|---|
| **P1** Nothing is accepted without a chain | Every link and attestation that anyone accepts is counted again, by the simulator's own rule. No honest node stores a forged payload, and nobody reads what was not sent. | `TestNothingForgedByExactlyAThirdIsAccepted`; in `chain`, `TestNoFakeIsEverAccepted` and `TestCorruptingAnyByteOfAProof`; in `client`, `TestBadMembersCannotChangeWhatIsRead`; `testdata/vectors/attacks.json` |
| **P2** One successor for each key | All honest nodes and applications together hold one chain. Every fork offered is reported, and no other. | `TestStalePartiesMeetARivalBranchFirst`, `TestHandoversGoOnWithUnderAThirdOfEverySectionHostile`, twins; in `internal/protocol/agreement`, `TestChaos`; the models of agreement and merging |
| **P3** Delivered means on disk, once and in order | Each honest signer had synced the message, and all that earlier keys attested. No number is certified twice. At the end a quorum holds all unread mail, and it is read again. | Power lost at a write or a handover; torn, full, wiped and rolled-back disks; `TestMembersThatMissedMailFindItAtAHandover`, `TestMailStaysReadableWithTwelveOfTwentyFiveGone`, `TestSurvivorsServeTheirMail`, the scenarios of `wedge_test.go`; the model of handover; `blackout.json`, `kill-12.json` |
| **P4** Never dropped, and delivered within 30 s | No message is older than 30 s since its posting or the last outage that it met. No outbox trims what no quorum has synced. | `TestAFalseReceiptReleasesNothing`, `TestMessagesCrossLongPathsWithUnderAThirdOfEverySectionHostile`, the five-minute partitions in `partition_test.go`; `partition-*.json`, `in-flight.json` |
| **P5** Proofs carry only new links | At every turn: no answer to a question, a parcel or a forwarded call has a link that was on its asker's disk when it asked, and no coordinator hands a member one twice. At the end, after a round of messages and sometimes a restart, no honest party sends another a link that it has. [What that leaves out](security-analysis.md#what-p5-leaves-out). | `TestAVerifierCatchesUpOnFourHundredHandovers`; in `chain`, `TestProverSendsExactlyWhatIsLacking`; in `client`, `TestEachLinkIsFetchedOnce`; `stale.json` |
