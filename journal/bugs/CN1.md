# CN1. On slow uplinks a burst of large mail holds up a whole section

State: open. The jam is a third of what it was, and no longer outlasts the mail by minutes.

**Found by.** A tester who was limiting the nodes' uplinks, on real processes.

**How it showed.** 25 nodes had 10 Mbit/s each, and three senders sent 20 messages of 60 KB each. The nodes sent 4 to 6 GB, where 176 MB do on fast lines.
Other senders' small messages waited up to 146 s, and the lines stayed full for up to 218 s after the last large message. Nothing was lost.

**Cause.** A coordinator sends each message to all of its section, once for each box. For this burst that is 140 s of the leader's line, and its votes and the small mail wait behind it.
The lag counts only waits for a CPU, so after a second every member that a client had called served the send itself, and every member that was offered a parcel recorded it.
Each of those sent all the messages to all the others, and so filled its own line too. Such first proposals were about three quarters of the bytes. Help that was sent twice was a small part.

**Fix.** In part ([pieces.go](../../internal/protocol/round/pieces.go)). A member that stands in for another, or widens a round, sends no run of over 32 KiB unasked.
A voter that is behind gets an outbox's messages in pieces, one for each answer, and what it says before a piece can have reached it is ignored.

| 25 nodes, real processes | Before: sent, longest wait | Now |
|---|---|---|
| 10 Mbit/s, 3.6 MB | 3,376 and 3,968 MB; 89 and 98 s | 1,118 and 1,170 MB; 23 s both times |
| The same, and a member leaves | 5,024 and 5,863 MB; 122 and 123 s | 1,717 and 1,932 MB; **42 and 48 s** |
| 20 Mbit/s, 3.6 MB, and a member leaves | Not run | 1,201 MB; 10 s |
| 20 Mbit/s, 6 MB from ten senders | 2,215 MB; 34 s | 1,349 MB; 13 s |
| 50 Mbit/s, 18 MB, and a member leaves | 5,436 MB; 20 s | 5,081 MB; 23 s |

What is left: the leader's first attempt still fills its line, an inbox's run cannot be divided, nothing is withheld or divided while a handover is near,
and a member that is behind fetches the same messages from several fellows. A cure would have a coordinator know its line's speed, and keep votes and small mail ahead of large.

**Test.** `TestABurstOnLinesOfTenMegabitsHoldsUpNoOtherMail`, in which a message waited 56 s before, `TestAStandInSendsOnePieceAtATimeAndNoneTwice` and `TestAPieceThatIsLostIsSentAgain`.
`TestABurstOnSlowerLinesHoldsUpNoOtherMail` has 4 Mbit/s, where a message waited 252 s, then 125, and with [budgets](../budgets.md) 25. `TestABurstOnLinesOfTwoMegabitsHoldsUpNoOtherMail` is expected to fail.

**Cost.** A long run that is not a first attempt takes one more round trip for its inbox, and up to seven more for its outbox, or one for each piece where a trip takes over a timeout.
A piece that is lost on a connection that stays up is sent again after a timeout and up to 10 s more, and no longer after one timeout. Members that a stand-in's round did not need fetch the inbox's messages themselves, so their readers may get those later.

**Tries that failed.** All at 10 Mbit/s, with one run each.

| Try | Result |
|---|---|
| Writes that block for over a third of the fellows count as lag | 4,116 MB and 90 s with a leaver. The kernel's buffers hide seconds of queue, so the lag mostly read zero. |
| Only not helping again while a copy is on its way | 3,892 MB and 123 s without a leaver |
| That, and leaving large sends to the leader for 16 s | 52 s against 56 in the simulator, and a hostile leader would gain that time |
| Withholding, but no pieces | 1,940 MB and 46 s without a leaver |
| Withholding only for outboxes | 1,983 MB and 41 s, or 2,803 MB and 84 s with a leaver |
| Pieces for inboxes too, and under the throttle | An inbox takes only a run that ends at its certificate, and the throttle is not given back the earlier pieces. Takeovers stalled, and three tests failed. |

Dividing the leader's first attempt too was tried in the simulator. It does not meet the 30 s at 3 Mbit/s, and adds round trips to every long run on fast lines, so it was dropped. These are a small message's longest waits, with seed 1.

| A first attempt's long runs are withheld | 10 Mbit/s | 4 Mbit/s | 3 Mbit/s |
|---|---|---|---|
| Never | 17 s | 29 s | 41 s |
| For outboxes | 14 s | 26 s | 37 s |
| For both boxes | 12 s | 19 s | 32 s |

A coordinator now divides its first attempts too, but only those beyond what its line has shown that it takes (`line` in pieces.go). That is one more state, and none could go:
nothing else tells a slow line before it is full. At 4 Mbit/s the test had passed by its seed's luck. These are the longest waits with seeds 1 to 8.

| A first attempt's long runs are withheld | 4 Mbit/s | Seeds over 30 s | 3 Mbit/s |
|---|---|---|---|
| Never, at 252d2197 | 24 to 44 s | 5 | Not run |
| Never, with guesses | 23 to 50 s | 3 | Not run |
| While a round is overdue | The same: the burst is sent before any is | 3 | Not run |
| Beyond the line's room, but never a lone run | 21 to 42 s | 4 | 33 to 97 s |
| Beyond the line's room, as now | 21 to 30 s | 0 | 26 to 60 s |

With seed 1, builds of one day gave 22 to 42 s at 4 Mbit/s, so that test still passes by chance. Two more tries did not help, with seeds 1 to 4, where the build gave 23 to 28 s.
A least room of 70 KiB gave 18 to 33 s, and letting small sends past a full window 20 to 34 s.

A trace of a wait of 36 s showed a coordinator that answered every member that was behind at once, with a whole inbox's run. That put 40 s on its line.
While a round is overdue, members now wait in a queue once 512 KiB of pieces are unanswered. That is one more state, since a coordinator has no other measure of its line.

| At 4 Mbit/s | Seeds | Longest waits |
|---|---|---|
| No queue | 6 | 19 to 39 s |
| Members are turned away beyond 2 MiB; beyond 1 MiB | 6; 6 | 23 to 30 s; 20 to 28 s |
| Beyond 512 KiB | 12 | 17 to 28 s |
| The same, and a least room of 70 KiB | 12 | 14 to 25 s |
| **The same, but they wait in a queue,** or on a fast line each would wait for a repeat | 12 | 17 to 28 s |

At 3 Mbit/s that gives 22 to 40 s with four seeds.

The expected failure was at 3 Mbit/s until its seeds, 1 to 4, all came in under 30 s by chance at 70ce26fb. The bug had not gone, so it is now at 2 Mbit/s.

| Build | Line | Seeds | Longest waits | Seeds over 30 s |
|---|---|---|---|---|
| d564e58c | 3 Mbit/s | 1 to 12 | 23 to 48 s | 6 |
| 4119a535 | 3 Mbit/s | 1 to 12 | 21 to 46 s | 8 |
| 70ce26fb | 3 Mbit/s | 1 to 12 | 24 to 45 s | 8 |
| 70ce26fb | 2 Mbit/s | 1 to 6 | 111 to 298 s | 6 |

**Known issue.** On slow uplinks a burst of large mail makes other mail late. With 25 members at 10 Mbit/s, 3.6 MB at once held it up for 23 s, and for up to 48 s during a handover; slower lines or larger bursts take minutes. Give each node at least 20 Mbit/s upstream, which was enough for 6 MB, or 50 for 18 MB. Nothing is lost.
