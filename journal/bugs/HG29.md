# HG29. After a restore has forked the key, running clients refuse their section for good

State: fixed.

**Found by.** An independent test of forks, on real processes.

**How it showed.** Four hosts were restored from a backup that was two keys old. A gateway and a TypeScript client held a key of the lost branch, and got no receipt even after that had expired.

**Cause.** That of [HO6](HO6.md), with nobody hostile.

**Fix.** That of HO6.

**Test.** `TestARunningClientLeavesARivalBranchOnceItHasExpired` and `forks.test.ts`.

**Cost.** None.
