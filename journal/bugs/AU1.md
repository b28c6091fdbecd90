# AU1. On full cores the audit's faults keep a section from giving receipts

State: open.

**Found by.** `make audit` at b4a08f64, on six cores that it shared with two of the recorder's runs.

**How it showed.** Of 5,354 messages 228 never had a receipt, and 125 had it late, by up to 40 s. The 228 were all to section 00, the busiest. It gave receipts mostly in two bursts 35 s apart, from 125 s on.
By then a fifth of the nodes were hostile, and 40% had come back with old disks. The cores had been 98% busy until about 115 s, and were 56 to 89% busy after that. No mail that was accepted was lost, and no answer was wrong.

On cores that were 99% busy throughout, 1,024 had no receipt, and 556 were late. The lab then lifted the faults, and waited two minutes for the nodes to hold no mail. Beside that run a9aed0f4 failed too, with 440 and 1,526.
So the failure is older than the budgets, and one pair of runs does not say whether they have changed it. On four cores of its own the run passed at 1808e8bb, with nothing done about this.

**Cause.** Not traced. The section kept one key for 68 s, and five nodes of the network were catching up at the end. That may be [BJ6](BJ6.md). The takeovers and the frames of `Packet/Ask/again` are like those of [CA1](CA1.md), and the hostile load is like [LA3](LA3.md).

**Fix.** None.

**Test.** `TestFullMachines/LiarsOldDisksAndAPartition`, in `internal/lab/sim`, is expected to fail. Its 1.2 simulated cores carry that workload without its faults. It shows late receipts, but no missing ones: 58 to 1,898 in each of five seeds. It takes the next seed, up to six in all, only if a draw passes or makes over a third of a section faulty. The real run is `make audit`, on six cores beside two of the runs of `make record`.

**Known issue.** If hostile members, old disks and a partition meet on machines with no CPU to spare, a section's receipts can take over a minute, also after there is CPU again.
