# Budgets for retries

**Decision.** Whatever is done a second time, or in another member's place, needs leave from a budget. A budget gives probes by the clock, and is refilled only by retries that were needed.
Accepted mail is exempt as far as its 30 s need, and under load mail is not made accepted for a minute. [The protocol](../docs/peer-protocol.md#budgets) has the rules.

It replaced the backoff and "swamped", `Defer` and `SetBy`, the second threshold "strained", the early turns' refund, `afterStall`, the belief in `Crowded`, and a periodic timer for each overdue errand.
It added no kind of message. [The word that a section is busy](busy-word.md) added two, and [handovers](handovers-under-load.md) have an entry of their own.
The lag, its mean, its peak and `Deferring` remain, and packages other than `load` still read them.

## The problem

Every late message was offered at each timeout by its coordinator, and in each turn by every member. Each member served calls itself once its leader was a second late.
So a backlog made work, and each brake went by the node's own lag.

## Method

The simulator ran `tipping-cpu.json`: 400 nodes on six cores, 350 µs for a packet, 110 messages a second, 85% busy. The triggers, all at 30 s, were these.

- *Starved*: two machines have next to no CPU for 8 s.
- *Burst*: 4.5 times the load for 20 s.
- *Cut*: a quarter of the address space is cut off for 20 s.

The figures are receipts a second, in each 10 s from 50 s. Each is one run, and another seed moves them by a fifth. The polls were off throughout.

| Step, each on top of the last | Starved | Burst | Cut |
|---|---|---|---|
| None | 33, 22, 17, 13 | 36, 39, 27, 23 | 6, 10, 19, 24 |
| 1. Budgets that any useful retry refills ([patch](budgets-earned-under-load.patch), on a9aed0f4) | 43, 24, 24, 14 | 105, 98, 87, 74 | 10, 16, 13, 16 |
| 2. Nothing is earned under load, and rounds have a budget | 137, 109, 76, 88 | 187, 132, 123, 131 | 9, 13, 48, 46 |
| 3. Wide packets have a price. The leader earns under load. The window narrows only after 10 s. | 155, 111, 106, 81 | 214, 198, 197, 152 | 44, 116, 104, 115 |
| 4. A member may also earn for its own clients, and the budget is enforced where rounds open | 154, 144, 140, 117 | 140, 135, 128, 97 | 50, 80, 86, 69 |
| The same without the backoff | 181, 145, 112, 110 | 151, 107, 126, 78 | 48, 119, 94, 92 |
| 5. The signed word, for clients and members. A member's oldest call is overtaken less. | 109, 113, 108, 111 | 374, 263, 109, 110 | 80, 133, 178, 138 |
| The same with the old window | | 289, 224, 201, 152 | 84, 84, 167, 186 |
| 6. Accepted mail is exempt | 110, 112, 109, 111 | 372, 273, 111, 112 | 26, 83, 115, 120 |
| 7. The word no longer stretches the timeout, and wide packets come faster | | | 38, 118, 97, 117; not well by 160 s |
| 8. Under load, mail is not made accepted for a minute | 109, 113, 106, 111 | 369, 310, 167, 114 | 37, 214, 176, 113; well by 80 s |

With step 8, *starved* has its backlog in by 50 s. Syncs of 300 ms for 8 s had ended at 26 a second, and now leave it between 105 and 115.
Just after step 5, 3,500 offered a second gave 411 to 508 in each 10 s from 40 to 120 s, at 10 to 13 ms each. A quiet message costs 48. Offered 350 and 500 it gave 247 to 363, so more load is cheaper.
Those senders were 4,000 lasting ones. One-off senders were not tried here.

## Wrong guesses

- **That a retry which succeeds was worth making.** In a congested network every retry succeeds, since it overtakes something. Step 1 let all members carry all mail, and changed nothing.
- **That a member can tell load from its own waits.** With one machine in six not full, its 67 members still ran a quarter to two fifths of all rounds. Only the section's word stopped them.
- **That a fixed rate is a small one.** It is paid by every node. One wide packet in 150 s from each of 1,250 nodes is thousands of frames a second.
- **That measuring round trips can wait for calm.** The election then ran in the middle of the load, and stopped half way, with up to 43 coordinators for 13 sections.
- **That an offer should go first to the member that gave the last receipt.** Each source then used one member, which never saw a hostile leader fail two sources, so that leader stayed.
- **That a leader at work deserves three timeouts.** It saved up to a fifth of the CPU after a trigger. But a censoring leader then cost 6 to 8 s, where 5 are promised by a test.
- **That a price by the square of the width is right.** To keep a widest packet in every 30 s, narrow ones then had to be five times as common as before.

## The 30 s

250 drawn seeds with hostile leaders passed just after step 5. **A review then broke the promise with seven scripts,** which are in `internal/protocol/core/deadline*_test.go` and `internal/protocol/relay/widest_test.go`.

- Mail whose coordinator had restarted had no owner: 28 of 40 were missing after five minutes. That is probably the gap that the earlier prototype had.
- A third and one slightly loaded honest member can sign the word. It doubled the timeout, and so the lap.
- Junk for a dark section used up a turn's two probes. A stand-in's rounds, and the widest packets, ran out of leave.

So nothing in the sum goes by a budget or by the word. The price is that each accepted message costs an offer from every member, with its handshake and its search.
That made a new loop: late mail became accepted, which made load, which made more mail late. Step 8 cuts it, since nobody is promised a quick acceptance.

## Left

- `Parcel.Accepted` is unchecked, so a hostile source can have stand-ins run rounds without leave, as it could before.
- On a lagging member, junk of more than eight kinds can probably still bury accepted mail for some laps.
- At a peak of 30 to 60 ms, a hostile first leader of a handover costs up to 2.2 s more for each step than it did.
- Rounds are still spaced by the lag, and not by their own completion. Queues in the network, and a slow disk, do not count as load.
- Slow machines of one core [still collapse](stand-in-25.md).

## Tests that are less strict

They were reviewed by someone who did not write the change. Each was a test of a mechanism that has gone.

| Test | It demanded | It demands |
|---|---|---|
| `TestASwampedMemberLeavesItsCalls…` | No call served in a minute | At most two |
| `TestSwampedMembersEachOfferOnlyOnceInVain` | No offer in a minute | One in vain for each member |
| `TestTheWindowNarrows…`, `TestReceiptsMoveTheWindow` | Narrowing when busy | When busy, and mail takes over 10 s |
| `TestABusyMemberKeepsTheCallsThatItsLeaderHasNoRoomFor` | A refusal | That the calls wait, and are served later |
| The three tests of the backoff | That it ends within 20 s | Gone. Mail must still flow within 30 s of the load's end. |
