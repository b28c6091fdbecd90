# HG32. SIGTERM can take a section's quorum away

State: open.

**Found by.** An independent test of the core, on real processes, in 2 of 2 runs.

**How it showed.** Two of five members got SIGTERM, ten seconds apart, and both stopped at once. So did nine of 25, half a second apart. The rest could evict nobody, and gave no receipts.

**Cause.** This is from reading the code. `Turns.weigh` lets a node go if few members are silent. It counts neither that node nor those that have just said that they are going.

**Fix.** None has been tried. One idea: go at once only if a quorum stays behind.

**Test.** `TestOpenBugs/HG32` is expected to fail. `make open-bugs ONLY=HG32` runs [its script](../../internal/livetest/openbugs/scripts/hg32.py).
