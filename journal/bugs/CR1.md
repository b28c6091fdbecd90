# CR1. A burst or a healing on full machines stalls the mail before it drains

State: open. It is what is left of [RC1](RC1.md).

**Found by.** The developer who was fixing RC1, on real processes and in the simulator.

**How it showed.** On two cores `collapse-kill` delivers next to nothing for 20 s after its burst. In the simulator, on 0.1 of a core, that lasts for 100 s after a healing. While all sections change their keys at once, goodput falls to a quarter or a half of the flat capacity for 30 s or more. One run on two cores stayed at about 40 a second, and had 3,979 of 14,688 messages left after 270 s. [The runs](../flow-control.md#backoff) have the figures.

**Cause.** To be sure of an honest member within 30 s, a client gives each late question and message to over a third of its section. That is bounded, but it all comes at once, with its connections, and before the members have been full for long enough to ask for rest.
And a handover costs each member the hashing of all the mail since the last. A leader gets no more of a full machine than any other process, so one with twice the usual mail stays behind.

**Fix.** None. A quorum's signed word that it is full would spare the further calls, but would leave mail with one member that may lie, for as long as that word lasts.

**Test.** `TestABacklogDrainsOnAMachineOfAnySize` has a second demand, that half of the machine's rate arrives in the first minute, which is expected to fail. `make flat` and `make tipping` are expected to fail too: see [the gates](../honest-lab.md#the-gates).

**Cost.** None.

**Known issue.** On nodes with no CPU to spare, a large burst or the end of a partition can all but stop the mail for tens of seconds, and longer on very small machines, and a change of keys can slow it to a quarter for minutes. One run on two cores had delivered only three quarters after four and a half minutes. Nothing is lost.
