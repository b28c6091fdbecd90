# RC1. Handovers on full machines cut the mail to a fraction, and on very small ones a backlog does not drain

State: open. It is what is left of [CO1](CO1.md), of [RC3](RC3.md) and of K28. The load of waiting clients is fixed: see [CP1](CP1.md) and [CP2](CP2.md).

**How it showed.** In the simulator, 950 messages of 300 senders pile up in a partition. With 0.15 of a core for the 50 nodes they all arrive after the healing, where half did. With 0.1, which is not much over what their rate needs, 352 of 1,019 have after four minutes, where next to none had.
On real processes the backlogs of `make collapse` have drained in single runs, but not in all: see below. Even then, while all the sections evict their dead, goodput falls from about 200 a second to 53 for 30 s. With 320 nodes it fell to 43 and to 19, and came back only to 50 or 70. [The runs](../flow-control.md#waiting-clients) have the figures.

**Cause.** A handover competes with the backlog for the CPU, so its pause lasts 20 s and more. All mail that is on its way is then overdue at once. It is offered again, taken over and kept by a second round, and members pass over their leaders, so that dozens coordinate. The simulated run has a merge after the healing.

That is not all. On a host whose other cores were full too, `collapse-kill` did not drain in either of two runs, and goodput was about 5 a second before the evictions began. A quarter of the nodes were starved for long stretches, and those hold up a handover for minutes, because each times the copying before the seal by its own lag. [The runs](../flow-control.md#starved-members) say more.

**Fix.** None yet for that.

**Test.** `TestABacklogDrainsOnAMachineOfAnySize`, in the simulator, is expected to fail. `make collapse` runs four workloads on real processes, and demands that they drain.

**Cost.** None.

**Tries that failed.** Taking the pause out of the 16 s that a leader has to give a call its turn: the run with 320 nodes did no better, since members had begun to leave their leaders before the handover. A further call to a full section every 160 s, and not every 20, changed nothing.
Longer waits before takeovers [helped in another simulation](../flow-control.md#many-sections-on-few-cores), and have not been tried here.

**Known issue.** The network can still collapse. On nodes with no CPU to spare, mail can slow to a quarter or far less for minutes, above all while sections change their keys, and a large backlog may not drain until CPU is added. Accepted mail is kept. Fixes were tried, and cured only a part of it.
