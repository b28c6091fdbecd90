# CO1. On full machines each late answer made more work, so a burst and a few crashes left the network collapsed

State: fixed. The workloads that showed it had another cause too: [RC5](RC5.md). See also [RC1](RC1.md).

**Found by.** The review of 273faac.

**How it showed.** After a burst of 12 s and the death of 7% of 240 processes on three cores, goodput fell from about 150 messages a second to between 6 and 30, and stayed there with every core full.

**Cause.** Linux gives a busy leader no more CPU than any other process, so its answers came seconds late. Eight loops made work of that, and the work kept the leaders' share small.

**Fix.** A node is *strained* while its peak is beyond 60 ms. All but the third of these hold only then.

| The loop | What ends it | Test, and what it found before |
|---|---|---|
| A member gave its whole backlog to each new leader. | The calls wait for credit anew, which starts at 12. | `…MovesItsBacklogToAnotherLeader…`: 199 of 200 calls at once |
| A leader that was at work, but far behind, counted as mute. | It has 30 s to confirm. | `…AtWorkButFarBehind`: left for 5 s of 40 |
| A fellow's certificate erased the record of what the leader had served. | Each peer has its own record. | `…DoesNotEraseWhatALeaderHasServed`: the leader was barred |
| Members asked ever more widely for a census that they had. | It is kept for 5 minutes, and wide packets cost more. | `…DoesNotAskEverMoreWidely…`: 19 wide copies |
| Every member that a client had called offered its message. | One early turn in a timeout, and four more for each that was needed. | `…DoNotAllOfferEveryMessage…`, and `…SitsOnAcceptedMail…` for the other side |
| Each turn offered 256 outboxes that were only late. | It begins with 8. | `…OnlyAFewOutboxesInItsTurn`: 40 of 40 |
| A coordinator offered at every timeout. | It backs off, to four timeouts. | `…OffersEverMoreRarely`: 19 offers in 20 timeouts |
| A handover timed its leader by a follower's lag. | Its steps have up to 4.6 s more, and its leader repeats itself less often. | `TestAHandoverEndsThoughItsLeadersAreFarBehindOnFullMachines`: 147 s, and now 21; `TestAHandoversLeaderAsksLessOftenOnFullMachines`: 41 questions in 20 s |

**Test.** Those of the table, in `internal/protocol/core/collapse_test.go`. `make collapse` has the workloads.

**Cost.** None on machines with CPU to spare, except for a few seconds after a pause, which also raises the peak. On full ones, what a dead coordinator has left is picked up 8 outboxes at a turn, a lost offer is repeated after up to 22 s, and each silent leader of a handover costs up to 4.6 s more in a step.

**Attacked.** On real processes, at another seed and with 320 nodes too, the backlog drained, the dead were evicted and no node passed 90 MiB. But after a handover up to 77 members coordinated at once, and takeovers made 70 offers a second: see [RC1](RC1.md).
