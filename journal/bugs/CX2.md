# CX2. On full machines, a section in which over a third have old disks stayed sealed though all its members were up

State: fixed.

**Found by.** The outside checker, on real processes.

**How it showed.** Once in three runs of the outsider's `old`, on cores that were 99% busy, where a receipt took 3.4 s before any fault. Nine of 25 came back from old disks, and eight others were down for 10 s. Some 45 s after all were up, 16 were sealed and the nine still catching up.

**Cause.** The nine seemed to wait for one member each, but only because the log did not say when a wait had ended. With each step of the agreement logged, the time went elsewhere. Members that have forgotten must sit out two rounds, and every quorum needed one of them.
Each of those rounds ran out all three of its timeouts, which on full machines are 18 s together. Before them, the first leader spent its turn in waiting for a better reason than a renewal ([DS1](DS1.md)), which could add a third.
That one run's logs have no rounds, so this is inferred for it. No wait without end was found in 400 seeds of the random test.

**Fix.** A member that must sit a round out votes for nothing at once, and nobody waits for a proposal or a polka in a round that over a third have refused (`futile` in `agreement/round.go`). The model already lets any timeout come at any time.
A leader does not put off a renewal that a member has asked for. The log says when a node no longer waits for anyone.

**Test.** `TestRoundsThatOldDisksMustSitOutAreNotWaitedOut`, in which the new key took 152 s at a lag of 2 s and now takes under one, since its frames take no time. `TestASectionAlwaysRecoversFromAMinorityOfOldDisks` draws old and empty disks, slow members, lost frames, cuts and restarts (`-recovery-seeds`).

**Cost.** Where the others could have closed the key alone, the early refusals start their timeouts sooner, which can spoil those two rounds.
