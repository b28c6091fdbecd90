# SG1. On disks whose syncs take two seconds a handover never ends, and the section stays sealed

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** It was found while looking for the cause of the audit on a slow disk in [PR8](PR8.md). In the simulator, a section of 22 whose syncs took 2 s sealed its key when one member left, and had no successor after four minutes, during which no mail moved. With 1 s the pause was 8.5 s.
If only 9 took 2 s, the handover took 58 s.

**Cause.** Every vote waits for a sync, and a proposal for several in a row. But the agreement's timeouts allowed only for the lag, which is the wait for a CPU, and they stop growing at 5 s. So every round was given up just before it would have decided.

**Fix.** The driver tells the machine of each sync that takes over 0.1 s, and each step of the agreement allows for four such. A member with a slow disk says so in `SlowDisk`, and one with a quick disk waits as long as over a third have asked. Fewer are not needed for a quorum, and may be liars.

**Test.** `TestSlowDisksLengthenAHandoverOnlyByTheirSyncs`, and two planted bugs. Those handovers now take 27 s and 16 s, and 54 s if all syncs take 4 s. The daemon's timing of its syncs has no test on a slow disk.

**Cost.** A new message between members, and nothing while syncs are quick. While they are slow, a dead or hostile leader is waited for longer too. Far slower disks were [HG61](HG61.md).

**Tries that failed.** Going by a member's own disk alone. With 14 of 22 slow, the other 8 refused each proposal before it came, and that was enough to spoil every round.

**Attacked.** With one to seven slow disks beside dead members. Beside a dead third, one slow disk could keep a handover from ever ending ([DS6](DS6.md), fixed).
