# HO6. A client that was misled refuses the real section after the false key has expired

State: fixed.

**Found by.** An independent test of forks, on real processes.

**How it showed.** A gateway had taken a false link of its own section. Two lifetimes after the false key had expired, its message still had no receipt. A restart cured it.

**Cause.** Only a base can replace an expired head with its rival. The client named the real branch's end as a tip, so nodes found it near, and sent links. If a base did come, the Go client kept the false key's members, since the real key had a lower generation.

**Fix.** Both clients name no tips when they ask for a base and hold a rival of their head. The Go client takes the census of any new head. The base must still have been born after the false key expired, so the client can wait for one more renewal.

**Test.** `TestARunningClientLeavesARivalBranchOnceItHasExpired` and `forks.test.ts`.

**Cost.** None.
