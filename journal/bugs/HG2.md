# HG2. After a long partition with anchors on both sides, `rescue` cannot be completed

State: open.

**Found by.** An independent test of forks and partitions, on real processes, in 3 of 3 runs.

**How it showed.** Four sections were cut into halves for longer than a key lives, with two anchors in each. `rescue.json` went twice round all anchors. Each pair overwrote the other's entries, and no mail crossed.

**Cause.** This is from reading the code. `Survey.cause` looks at the heads of the operator's own anchor, and `rescueRun.sign` saves only that anchor's findings.

**Fix.** None has been tried. One idea: have the survey ask every anchor, and keep the drafts that an anchor does not sign.

**Test.** `TestOpenBugs/HG2` is expected to fail. `make open-bugs ONLY=HG2` runs [its script](../../internal/livetest/openbugs/scripts/hg2.py).
