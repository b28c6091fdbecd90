# New keys, off the path of mail

**Decision.** A section that exchanges mail keeps the anchors' word for its key at hand, and sends it with the links that ride on a certificate or a receipt. The leader gathers the section's vouches.

## The problem

On 25 machines, keys were 16% of the slowest waits when quiet, and a third under faults ([the table](where-the-time-goes.md#the-table)).
We had the simulator print every wait for a key, with its caller and the key's age. The workload was the stand-in for 25 machines, cut to 200 messages a second, with 1,200 joins and as many departures an hour. It had `--hardware vm2`.

- **Each end routed a question for the other's trail.** The links came with the mail, but the first message between each pair of sections waited for a round trip through the relays, at either end. That trip grows with the hops.
- **In a key's first second the trail waited too,** for a neighbour's vouch. That took eight legs: `Hello`, `Ask`, `Tell`, `AskVouch`, the votes, the plan, the shares, and `Vouched` to reach the leader, where the answer was waiting. These are the messages that the handover has just held, so the two waits add.
- **Each member then checked that trail,** and so did each client. A trail is 7 KB at seven hops, and lapses when a section on it hands over. The member then routed another question for its next client.

## The options

| What confirms the links that come with mail | Wait | What a member checks | Gives up | |
|---|---|---|---|---|
| A trail, fetched on demand | Twice the hops | 1.5 ms, 7,262 bytes | | Still used without the anchors |
| A trail that the parcel gathers | None | The same | A kilobyte for each hop of any parcel under a young key | Not built |
| Nothing, if the parent's word is recent | None, even in the first second | The link | Former members could fork a distant section's view | No |
| A checkpoint | None | 0.45 ms, 374 bytes | It has no date. Former members could show a key hours after it was replaced, where a question would have brought the successor. | No |
| A checkpoint, while the key is younger than `grace` | None for two minutes | The same | Nothing. But at the target a pair of sections meets every 13 minutes. | No |
| Signed roots | None | 1.3 KB | Clients take none, and they expire, so a member would still fetch trails for its clients. | No |
| **Signed roots and a checkpoint** | None | **The checkpoint. Only the coordinator checks the roots.** | A replaced key can be shown for 10 minutes, and not for 2, to a section that has missed it | Chosen |

The two prices are from `BenchmarkNextLink`, for one link seven hops away, on a busy host.

No verifier has a new rule. Peers, relays and a client's member could always send a checkpoint, and now do. That made the path for signed roots in a `Tell` needless, and it is gone.
An anchor's inclusion also shows that it has the key, so members no longer announce the key to that anchor.

**The cost.** Each anchor gets a question from each active section every 2.5 minutes, and one for each new key: about 60 a second at the target. That does not grow with the verifiers.

## Back to two minutes

The chosen row gave up a defence: a root counted for 10 minutes, so former members could show a replaced key for that long to a section that had missed it. A routed question would have brought the successor, after which the key counts for `grace`.

| Option | A replaced key can be shown for | Cost | |
|---|---|---|---|
| Always route a question | `grace` | All of the gain | No |
| Take the word, and route a question in the background | 10 minutes, for the first message | A question for each pair | No |
| Shorten every root's life | `grace` | Leaps fail between clocks that differ by a minute | No |
| **With mail, take only roots younger than three quarters of `grace`** | **`grace`, if the anchors hear of the successor in 30 s** | Leaders ask each minute, and anchors sign anew after 15 s | Chosen |

A root that goes with mail is at most 75 s old, so none of the gain is lost while the receiver's clock is under 15 s ahead of the anchors'. Otherwise it routes its question. A clock that is behind stretches the window, as it stretches the grace itself.
Each anchor now gets about 135 questions a second at the target. It made a root every 1.6 s there already, since keys change faster than that.
`TestAnchorsWord/DoesNotCountAfterTheGrace` asks the anchor for the old key's root each second, and shows the last one two minutes after the handover. It fails with the former rule.

## Figures

These are single simulated runs of that workload. A wait is one certificate or receipt that a coordinator could not check at once.

| | Waits for 1,000 messages | Their median, and 90th percentile (ms) | Proof bytes for a message | p99 of the first 10 s (ms) | p99 (ms) |
|---|---|---|---|---|---|
| Before, 50 s | 74 | 57, 600 | 7,771 | 1,456 | 1,625 |
| With the anchors' word, 50 s | 23 | 355, 680 | 3,593 | 1,372 | 1,500 |
| And the leader gathers, 30 s | 22 | 100, 300 | 3,483 | 1,158 | 1,372 |

The word takes away the waits after a key's first 1.3 s. With 50 sections those were short, since routes have three hops. The leader shortens the rest by three legs, and is nearest to a quorum.

## Members and clients that are behind

The same traces showed two more waits. Both come from a member that holds a key but nothing that proves it, as it does if it had the key from the table, or its trail has lapsed. In the stand-in 2% of nodes and clients are behind, and with 1,543 sections nearly each of their messages meets a section that is new to them.

| Change | Routed questions in 22 s | Frames a second | Clients' waits for keys, in all | p99 (ms) |
|---|---|---|---|---|
| As above, with 400 links of history | 1,061, of which 494 wide | 14,145 | 16 s | 1,471 |
| A member that is asked for links it cannot prove fetches a checkpoint, once. Before, its peer routed a wide question, and it a narrow one. | About 550, none wide | 13,430 | 16 s | 1,345 |
| A stale client's first answer reaches the head, or falls back on the table's entry after 1.5 s. Before, it had the entry, and asked for the rest once the receipt had come. | The same | 13,426 | 3 s | 1,305 |

The last change at first had the member fetch a link that the receipt then brought again, and `TestLinksRideAlongOnce` failed. It now fetches nothing for a head that is due for renewal. If churn has replaced the head early, that link can still come twice, as in [K43](bugs/K43.md).

## A checkpoint for a key that the leader holds already

On 260 machines there were still 0.37 frames of routed questions for each message, in a stretch with almost no handovers. The simulator named their cause: a stale voter had asked its leader for a key, and the leader held that key without proof. With 2% of nodes stale, two sections in five have such a voter, and nearly every message is between sections that have not met.

A `Parcel` and a `Greeting` now say that their sender has no checkpoint for the key that they name, and the answer brings one. It confirms nothing at the leader, so it needs no roots. Sending it always would have needed no flag, but P5 is about exactly such repeats.

The run is `healing-storm.json` with 40 links, 2% stale, 500 messages a second, no loss of machines, and its partition from 10 to 20 s. These are single simulated runs, and the figures are for a second.

| | Routed questions about keys, in the first 10 s | Their frames, with the answers | Wide ones' frames in the cut | Frames for a message | CPU for a message (ms) |
|---|---|---|---|---|---|
| Before | 130 | 895 | 275 | 66.4 | 76.8 |
| After | 13 | 110 | 49 | 64.6 | 74.8 |

Most that are left are stale clients' questions, which come before their mail. The wide questions that remain in the cut are searches for members.
Two smaller changes came with this, and were not measured apart:

- Roots that only renew others ride in other frames. The leader had handed round each anchor's answer by itself, which with a renewal each minute was up to 2,900 frames a second on 260 machines. The second run has this change.
- While CPU is scarce, a question that is routed for a client or a peer goes wide only at its last attempt. The second run lacks this one.

## What is left

- The first second. The anchors need a trail before they sign, and the trail needs the vouch. A link sent with the `Hello` would save two more legs, but would often come twice, against P5.
- After a merge no links ride along, so the first mail of each pair still routes a question.
