# A quorum checks every rank

**Decision, which [guesses](guesses.md) have since made the exception.** A rank still comes from the clock, but no node sees its message until a quorum has said that it is high enough. [api.md](../docs/api.md#order) has the rules.

## The problem

[Ranks from a clock](polls.md) saved a round, and made the order between two open clients rest on their clocks ([KN6](bugs/KN6.md)). A client that hears nothing before it shows a message signs the same bytes whether or not another has had a receipt. So it must ask, or know that it is alone.

## Options

Only the last was built. The others were worked through on paper.

| Option | Verdict |
|---|---|
| Voters refuse a low rank, and the client signs again | A liar serves the first signature. `TestOrder` has the traces. |
| Ask only once another client has been noticed | The first message after the other's receipt is the one that is misplaced, and it leaves before any news. |
| A lease: its holder asks nothing and leaves gaps between its ranks, and all others ask and rank in those gaps | It spares a lone client the round, but is not safe. Two copies of a running machine both hold the lease. A suspended holder needs a right clock to see it end. And a former holder's delayed message can outrank the next holder's, unless each lease waits out the greatest error of a clock. |
| Every message is saved unranked, and asks | Safe. It signs and writes each message twice, and a restored copy ranks it anew. |
| **Sign by the clock, and check** | Chosen. With right clocks it adds one question and nothing else. No stored format changes, since a restored message is simply checked again. |

## What each part is for

| Part | Without it |
|---|---|
| A question of its own, whose word is empty unless a rank is too high | Members differ while a busy stream's receipts spread, and a poll beside a silent member waits for its timeout. |
| Ranks rise after each question | A stream's own last rank fails the check, or hides another client's that ties with it. |
| A rank that is a queued message's own clears up to there | After a crash, accepted mail holds up the rest until its destination is back. |
| A stream's last held message wins a tie | The same, if that mail's ranks tie ([HG69](bugs/HG69.md)). |
| Checks go on while a receipt is awaited | Only the first letter for a section that is down is accepted ([HG71](bugs/HG71.md)). |
| The margin of 8 | A message that was signed again can bear a rank just above the one that the outbox has. |
| The question fails over as a send does | Two silent members cost 1.27 s, since the question and the message each met one. |

## What it costs

`TestTheWorkForAMessage` runs `steady.json` in the simulator, with 200 nodes:

| For a message | Before | After |
|---|---|---|
| Frames | 53.3 | 100.1 |
| Signature checks | 135 | 153.6 |
| Calls | 3.93 | 4.98 |

Each receipt takes a round trip to a member, and one from there to a quorum, longer. Four tests of the client's latency were given that trip.
Two clients that send to one recipient at the same moment fail each other's checks, and each then asks again, and waits for the other's receipts.

Three planted bugs in the clock's floor no longer misplace mail, since the check catches their ranks. Two in the check took their place.

