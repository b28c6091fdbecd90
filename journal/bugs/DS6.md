# DS6. Beside a dead third, one slow disk keeps a handover from ever ending

State: fixed. It was what was left of SG1.

**Found by.** The developer who was attacking the fix of SG1, in the simulator.

**How it showed.** Seven members of 22 die, and the syncs of one other take 8 s. The key had no successor after 100 minutes. With syncs of 4 s it took five.

**Cause.** Members waited for slow disks only if over a third had them, since fewer are not needed for a quorum. They are when others are dead.

**Fix.** Members that are absent, or two rounds behind, count as having the slowest disk that anyone has reported (`diskWait` in `membership/successor.go`).

**Test.** `TestOneSlowDiskBesideADeadThirdHoldsUpNoHandover`, in which it now takes under two minutes from the deaths.

**Cost.** Liars can lengthen each step by up to 40 s if they and the absent are over a third, when they could stop the section in any case.
