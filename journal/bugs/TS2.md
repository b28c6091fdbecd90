# TS2. Thirty-two hosts whose challenges had wrong times kept every new client from starting

State: fixed. It came with the fix of [BL1](BL1.md).

**Found by.** The developer who was attacking that fix.

**How it showed.** Each host sent a node one challenge a second, with a time that was far out. No new client then had an answer from it.

**Cause.** The anchors say nothing to a wrong time. So each such challenge held one of the node's 32 places for 3 s.

**Fix.** The places have gone with [BL2](BL2.md). A node answers at once, and asks nobody, if a time is over `skew` from its own. It sorts the others into five bands, each with bundles of its own, since one time that the anchors dispute spoils a bundle.
If the node's clock is within a tenth of `skew` of the anchors', only the two outermost bands can have such a time.

**Test.** `TestChallengesWithWrongTimesKeepNoNewClientFromStarting`, in `internal/protocol/core`.

**Cost.** A flood can still keep out a client whose clock is over four and a half minutes wrong, or less if the node's is wrong too. A node whose own clock is over `skew` out starts no client, which then tries another.

**Attacked.** A tester attacked it on real processes, and it held beside 128 flooding hosts.
