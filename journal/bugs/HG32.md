# HG32. SIGTERM could take a section's quorum away

State: fixed.

**Found by.** An independent test of the core, on real processes, in 2 of 2 runs.

**How it showed.** Two of five members got SIGTERM, ten seconds apart, and both stopped at once. So did nine of 25, half a second apart. The rest could evict nobody, and gave no receipts.

**Cause.** `Turns.weigh` lets a node go if few members are silent. It counts neither that node nor those that have just said that they are going.

**Fix.** A node waits if it is needed for a quorum, and at least three members are staying. Fewer make no section, however many are evicted, so a section that is shut down as a whole still stops at once.

**Test.** `TestPlannedStopsLeaveAQuorum` stops up to half of 5 to 25 members, at three paces. `TestOpenBugs/HG32` has real processes.

**Cost.** The member that would be one too many waits for an eviction or a return, and at most five minutes.

**Tries that failed.** Counting only those who had said that they stay. A node then went before the third answer had come.

**Attacked.** An independent test cut a waiting member off for 3 s. It took its section for stopped, and went. A member that has answered now counts as gone only after a minute (`TestAMemberThatIsNeededWaitsThroughAnOutage`). A node that is cut off at the moment of its SIGTERM still goes after 2 s.
It also stopped all 25 members 0.3 s apart, and the last 17 waited to evict the first. Announced stops no longer count once nobody stays (`TestASectionThatIsStoppedInALoopWaitsForNoEviction`).
