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

**Test.** `TestABacklogDrainsOnAMachineOfAnySize` has a second demand, that half of the machine's rate arrives in the first minute, which is expected to fail. `make flat` is expected to be uneven, and without a price for packets to miss its floor of 219 a second: [the checks of ranks](HG87.md) leave 182. Under 164 it fails. `make tipping` passes at 80 messages a second, and is excused only above 72. `workloads/busy-triggers.json` shows the sag, and [a busy section that loses half of its nodes](../cost-of-churn.md#a-run-that-still-fails) misses the 30 s.

**Cost.** None.

**Known issue.** On nodes with no CPU to spare, the end of a partition can all but stop the mail for a minute on very small machines, and while many sections change keys at once it slows to a third. Nothing is lost.
