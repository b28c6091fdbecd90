# CR1. A burst or a healing on full machines stalls the mail before it drains

State: open. It is what is left of [RC1](RC1.md).

**Found by.** The developer who was fixing RC1, on real processes and in the simulator.

**How it showed.** On two cores `collapse-kill` delivers next to nothing for 20 s after its burst. In the simulator, on 0.1 of a core, that lasts for 100 s after a healing. While all sections change their keys at once, goodput falls to a quarter or a half of the flat capacity for 30 s or more. One run on two cores stayed at about 40 a second, and had 3,979 of 14,688 messages left after 270 s. [The runs](../flow-control.md#backoff) have the figures.

**Cause.** To be sure of an honest member within 30 s, a client gives each late question and message to over a third of its section. That is bounded, but it all comes at once, with its connections, and before the members have been full for long enough to ask for rest.
And a handover costs each member the hashing of all the mail since the last. A leader gets no more of a full machine than any other process, so one with twice the usual mail stays behind.

**Fix.** In part, by budgets and the signed word that a section is busy. On real processes a burst, a pause of all nodes, starved machines and slow disks are now worked off within about 20 s: [the runs](../collapse-attempts.md).
What is left is the stall on very small machines, and the sag while many sections change keys at once: 40 s after a tenth of the nodes were killed, receipts fell from 90 a second to 30 for 20 s. [CA1](CA1.md) and [CA2](CA2.md) are filed apart.

**Tries that failed.** In `make heal` the partition alone fills the machine, with repeated probes, proposals and questions. The healing then adds about 1,000 handshakes. These are the receipts in the first minute, of 150 that are demanded, with one run each.

| Try | Receipts | Why it was dropped |
|---|---|---|
| None | 5 | |
| Loaded members probe a silent peer ever more rarely, down to once in 30 s | 11 | It gains nothing beyond chance. |
| A client whose section is silent gives its question to a further member once a minute, and not every 7 s | 115 | Calls that a power cut has swallowed look the same, so mail could wait for a minute after any outage. |
| Both, and loaded coordinators repeat a proposal a third as often | 53 | Likewise. |

Later tries kept a section without a quorum quiet, once messages no longer polled. [The patch](../healing-quiet-sections.patch) switches them by environment variables. Each row has three seeds.

| Try | Receipts |
|---|---|
| None, in the first 50 s | 0, 0, 0 |
| A member that hears no quorum takes nothing over, and only the leader repeats a proposal to suspected peers. Polls spare those too, and an isolated node names nobody as missing. | 0, 0, 238 |
| That, and a client's refresh turns to further nodes ever more slowly | 118, 227, 146 |
| The second row, and a client believes a `Busy` for 30 s longer | 9, 254, 8 |
| Only that longer belief | 0, 275, 242 |
| All those, and loaded nodes repeat one probe in a timeout | 15, 298, 289 |

None is reliable, so none was kept. The healing's 500 new connections take the whole machine for 12 s. If the cut was quiet, the clients hold no `Busy` then, and each has calls open at 11 members.
One late ping makes a client doubt all of those, so 300 clients make 5,000 calls and 500 connections in 10 s. That doubt is their defence against a power cut.
A signed word for "no quorum" would keep the calls few. But a client whose one call is with a liar would then miss the 30 s after the healing.

In `make flat` only the start is uneven. With a price for packets the first 10 s bring no receipt: about 95 members take over their own calls in the first 4 s, before they have felt any lag, and each runs a round.
These are the receipts a second in the worst and the best 30 s, with one run each. None comes within a tenth, so none was kept.

| Try | Loopback | With a price for packets |
|---|---|---|
| None | 199, 238 | 42, 132 |
| Takeovers are staggered by seat, over 3 s. | 198, 229 | 73, 118 |
| That, and a member's credit starts at two. | 200, 236 | 82, 116 |
| No takeover within 16 s, which is unsafe | 198, 230 | 79, 105 |
| That, and no leader is demoted. | 198, 236 | 79, 105 |

So takeovers explain only the empty first 10 s. What is left is the ramp: a receipt costs 12.4 ms in the first 10 s and 9.5 ms afterwards, since the first rounds are small, and the work on mail that is still in flight has no receipt yet.

The stall in `make heal` is the price of connections. These are its three seeds, with some prices left out of the simulator.

| Try | Receipts |
|---|---|
| None | 0, 0, 176 |
| A round that has been repeated four times is repeated an eighth as often. | 172, 0, 200 |
| Clients' connections cost the nodes nothing. | 308, 104, 125 |
| Connections between nodes cost nothing. | 273, 116, 351 |
| Neither costs anything. | 458, 296, 377 |

So neither kind can be spared alone. A cure must make both fewer or cheaper, for instance by resuming sessions.

**Test.** `TestABacklogDrainsOnAMachineOfAnySize` has a second demand, that half of the machine's rate arrives in the first minute, which is expected to fail. `make flat` is expected to be uneven: its worst and best 30 s give 199 and 229 receipts a second, and 43 and 132 with a price for packets. `make tipping` passes at 80 messages a second, and is excused only above 72. `workloads/busy-triggers.json` shows the sag, and [a busy section that loses half of its nodes](../cost-of-churn.md#a-run-that-still-fails) misses the 30 s.

**Cost.** None.

**Known issue.** On nodes with no CPU to spare, the end of a partition can all but stop the mail for a minute on very small machines, and while many sections change keys at once it slows to a third. Nothing is lost.
