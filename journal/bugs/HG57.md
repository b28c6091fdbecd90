# HG57. With the anchors off, one stopped section can stop the mail between two healthy ones

State: open.

**Found by.** An independent test of the fix of [HO2](HO2.md), on real processes, in 2 of 2 runs. 626e01b6 fails too.

**How it showed.** Keys lived for 48 s. The anchor and section 01 were down, and 00 and 11 had let each other's keys expire. Accepted mail between them waited, though 10 was healthy. Nothing was lost.

**Cause.** This is from reading the code. A branch from an expired key needs a checkpoint, or two trails by separate ways, and only one way was left. Sections renew their tables' entries before those expire, but their turns of at least 10 s are too slow for such keys. With the default of six hours it takes a long outage.

**Fix.** None has been tried. To take one trail would let a single captured section pass off a false branch, which [two trails](../security-analysis.md#two-trails) are there to prevent. A second trail by a detour would need a trail to lead away from its target, which every verifier refuses.

**Test.** `TestOpenBugs/HG57` is expected to fail. `make open-bugs ONLY=HG57` runs [its script](../../internal/livetest/openbugs/scripts/hg57.py).
