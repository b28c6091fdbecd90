# HG57. With the anchors off, one stopped section can stop the mail between two healthy ones

State: open.

**Found by.** An independent test of the fix of [HO2](HO2.md), on real processes, in 2 of 2 runs. 626e01b6 fails too.

**How it showed.** Keys lived for 48 s. The anchor and section 01 were down, and 00 and 11 had let each other's keys expire. Accepted mail between them waited, though 10 was healthy. Nothing was lost.

**Cause.** A branch from an expired key needs a checkpoint, or two trails by separate ways, and only one way was left. Sections renew their tables' entries before those expire. But their turns took at least 10 s, and an entry fell due only two renewals before its end.

**Fix.** In part. An entry falls due with at least a third of its life left, and a life has at least 24 turns. Default networks are unchanged. In a test of a few nodes, keys of 48 s now stay live, and keys of 30 s do not always. On the real processes of an overloaded machine, the first case passed in one run of two. A busy node skips its turn, which may be why.

Sections that hold no live key of each other still wait, as at their first contact, or after an outage of two hours. To take one trail would let a single captured section pass off a false branch, which [two trails](../security-analysis.md#two-trails) are there to prevent.
Among four sections there is no third way. Among more, a detour would need a trail to lead away from its target, which every verifier refuses.

**Test.** `TestAStaleSectionWithOneWayBlockedNeedsTheAnchorsAndNoMore` is expected to fail. It replaces the script for real processes, which now has either outcome. `TestHealthySectionsKeepEachOthersKeysBesideADarkOneWithNoAnchor` is for the fix.
