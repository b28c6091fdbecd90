# HG109. If a leaver restarts during a merge, two sections merge and split without end

State: fixed.

**Found by.** An independent test on real processes saw it once. A script then repeated it.

**How it showed.** With `min_seats = split_seats = 4`, one of eight nodes was told to leave, was killed, and was started again before the merge. The sections then went through some 180 keys in 50 s, and at times no node was ready. No mail is known to have been lost.

**Cause.** A node forgets at a restart that it was leaving, so it asked the sibling for a place. Its fellows kept its notice, but were only reserves in the merged section, whose members had never seen the notice.
Those counted eight nodes, and split. The fellows were members again, counted three, and asked to merge. A hostile member could do the same with one notice.
With `split_seats` above `min_seats` the half is too small to be split off, since all leavers above the floor go first. Tests with 5 and 7, and with the defaults, showed no loop.

**Fix.** A reserve passes the notices that it holds to the leader, ahead of its `Ready`. The merged section releases the leaver, which joins again as a newcomer. In the same script there was one merge, and all eight nodes were ready within 15 s.

**Test.** `TestANoticeOfLeavingOutlastsAMerge`, for either side, with 4, 7 and 20 seats.

**Cost.** A leaver that restarts during a merge loses its place, as it does in a section that need not merge. If it did so while the sibling had no quorum, it then rests for 15 minutes, as any node that has left. An independent test saw that in 8 of 8 runs, and no loop in 13.
