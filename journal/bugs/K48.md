# K48. A captured section with an expired quorum misleads sections whose keys are stale

State: open.

**How it showed.** A captured section vouched for false successors of its neighbours' expired keys. Where those keys were the newest that others held, 174 of 175 honest nodes accepted one, and 14 streams between honest sections had no receipt.

**Cause.** A verifier whose newest key of a section has expired cannot tell the branches apart by their links, and believes one trail of vouches. That trail may pass through the captured section.

**Fix.** None was tried. To demand a checkpoint there would make such mail wait for the anchors, and a second trail that avoids the first does not exist in every tree. Sections renew the keys in their tables before those expire, so it takes a section that has been out of touch for hours. A checkpoint replaces a false key once it has expired.

**Test.** `TestHowFarTheHarmOfACapturedSectionSpreads`, in the simulator, is expected to fail in its case with stale keys. It also bounds the harm.

**Cost.** None.

**Known issue.** An attacker that holds over two thirds of one section, and the secrets of a neighbour's expired key, can pose as that neighbour to honest sections that have not heard of it for six hours, and so forge its receipts and mail there.
