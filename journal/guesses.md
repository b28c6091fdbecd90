# The voters check a rank

**Decision.** A message that finds its stream idle leaves at once, with a *guess* for its rank. The voters of the outbox's round check the guess. A refused guess gets a *lift*, which every later attestation carries. [protocol.md](../docs/protocol.md#guesses-and-lifts) and [api.md](../docs/api.md#order) have the rules.

## The problem

[A quorum checked each rank](rank-checks.md) before a node saw its message. That took two of a receipt's seven round trips, and six frames in ten. With the question that each client asked as it opened, it also fed every overload.

Checking in the round is easy. The hard part is a guess that is refused. A liar keeps its signature, and perhaps a certificate. With a third of the members silent, nobody at the source can tell whether it was certified. So whatever the sender does next must be right in both cases.

## Options

| Option | Verdict |
|---|---|
| Sign the refused guess again, in its place | A liar serves the first signature. The model finds that in 14 moves. |
| Give the guess up, and send the content in a new stream | If the guess was certified after all, the content is read twice. |
| Append the lift to the stream, as a message | Safe in its model. But it takes a number, so letters' numbers, counts of missed mail, files' parts and the gateway's claims would all have to skip it. A copy that lifts while its original sends would also fork the stream. |
| The section assigns the rank | Certificates expire, so an old rank has no evidence, and a liar can have a message certified again with a later one. |
| The voters hold shares of the sender's signature | A guess would exist only once it had passed. But outboxes would hold mail that nobody can deliver, and a copy could still rank delivered mail anew. |
| A lease for one client | Its end needs a refusal too, or clocks. |
| Poll beside the round, and then release | About 540 ms (calculated), and the polls' CPU stays. |
| **The lift is the same position signed again, and claims carry it** | Chosen. No number, receipt or client's store changes, and a reader needs one line. |

## What each part is for

| Part | Without it |
|---|---|
| Voters check at every vote, and not when they store | A member signs for a guess that it has copied from a liar. |
| `Past` keeps the highest rank of the *other* streams | A later message of the guess's own stream hides the rank that refutes it. |
| A box takes the lift with the mark | A member that has a receipt checks no more, and signs for the bare guess. We had argued that an outbox needs no such rule. The model refuted that in 20 moves. |
| The announcement | Two lifts above the same third rank tie. The model finds that only with a third stream. |
| The destination's word | A restored copy lifts delivered mail past what followed it. |
| A refuted guess is not `pending` | An abandoned guess holds up every other client for good. |
| One guess at a time | A copy's lift and its original's later guesses would need a list of lifts in each box. As it is, a later guess proves that the earlier ones stood. |
| For a first message, that claim says how far the other streams have come | An abandoned guess passes mail that is accepted, and has not yet arrived. An independent review found that. |
| A coordinator shows the guess's earlier certificate | A certified guess that another stream outranks cannot be certified under the next key. Its sender then lifts it past mail that was sent later, which `TestRanksKeepOrderThroughFaults` found. |
| A member is asked for the last receipt | [WA79](bugs/WA79.md) returns. |
| The claim that the sender's other mail is read | An abandoned guess stays for ever, and so does the last guess of mail that is [handed back](bugs/LO3.md). |

## Rollbacks

The poll told a client of a rollback before any node saw its next message, which could then move to a new stream. That cannot go into the round: once a message has left, its sender cannot tell a rollback before it from one after its delivery.

| Option | Verdict |
|---|---|
| Members say how long they have run, and a shown message moves if they started before it left | A snapshot of memory hides the restart, and the message is then read twice. Mail that is saved during the outage is still given up. |
| Guess only over a connection that has lasted since the last receipt | Browsers cannot tell, idle connections close after two minutes, and a power cut closes none. |
| **Ask the nearest member for the last receipt** | Chosen. It costs a round trip to that member, and only after a stream's first message. One liar could hide a rollback from the poll too. |

## What it removes, and what it cannot

It removes the question as a client opens, and the poll for a message that finds its stream idle. It adds no kind of message between nodes and no timer there. It adds two kinds of claim, a field in a box, and the lift's two steps in each client.

The poll stays for a message that is submitted while an earlier one awaits its receipt, for held messages, and in a stream that has a lift. A gateway holds its messages while it writes its key log, and their polls overlap that.

## What it gains

`TestTheWorkForAMessage` runs `steady.json` in the simulator, with 200 nodes:

| For a message | Before | After |
|---|---|---|
| Frames | 100.1 | 54.4 |
| Signature checks | 153.6 | 138.1 |
| Calls | 4.98 | 4.21 |

## What it costs

- A refused guess that must be raised is not accepted while its destination is down. A client pays that once, since its ranks then stay above the others'.
- A guess that is certified, and not yet accepted, needs its sender again if all who have its certificate fail while another stream outranks it. So the simulator's senders that never send again do not guess.
- A member's false refusal costs a question, and has that stream poll from then on.
- A guess that is handed back after both its sections were rolled back waits until the sender's later mail is read, unless the section was refounded.

## Tests that changed

| Test | Change |
|---|---|
| Two of wrong clocks, in `client` | Their two honest members that know nothing now store an announcement. The liars are as before. |
| `TestAFurtherQuestionAboutARank…`, `TestACopyGetsTheReceipt…` | Their message is held, so that it still asks. |
| `TestALostCallIsMadeGood` | It allows three round trips, not two. Its first call had not been lost since the poll delayed it. |
| Two of `core` | Their ranks 50 and 100 would be lifts, and are now a clock's. |
| `restoreClosed`, in the simulator | A restored sender may get the true receipt from an inbox that is still there. Every honest member of the source must then still refuse the note. |

## On real processes

400 nodes on 32 cores ran `speed/measure.py steady duration_s=50`, with a join, a leave and a crash, and a new seed each time. Old and new ran by turns, and every run passed.

| Build | p50 (ms) | p99 (ms) | CPU for a message (ms) |
|---|---|---|---|
| 252d2197 | 644, 638, 650 | 1,905, 1,657, 1,102 | 56.5, 49.2, 49.0 |
| 671ff5e0 | 468, 459, 473 | 733, 644, 726 | 37.0, 32.1, 34.7 |
| 252d2197 again | 644, 638, 572 | 2,002, 1,358, 1,318 | 51.9, 50.4, 42.7 |
| 55a8ff72 | 478, 478, 464 | 770, 748, 684 | 37.6, 34.9, 33.3 |

The new builds have other changes too. Most of the gain in p99 is in the first 10 s, when clients open.

## What is left of the wait

In the simulator, p99 is set by the 2 to 4% of messages that follow another in their stream, and still poll. The others have a p99 of about 490 ms. Under a hot load, polls are over half of all frames.

[Followers have guessed too](followers.md) since, which has also replaced the lift that raised nothing.
