# HG122. A sole anchor that has only its keys can stay out

State: fixed.

**Found by.** An independent test of restores, on real processes, in 10 of 15 runs. 626e01b6 passed all of 11.

**How it showed.** In a network of two sections whose first key had expired, the only anchor restarted with only `node.key` and `anchor.key`. It stayed `seeking`, and a new client's `send` exited with 6. Nothing was lost.

**Cause.** A node without a place visits any section, and follows only that one. Only the anchor's own section keeps a checkpoint for it ([LD19](LD19.md)), and that may be for an earlier key than the one that recalls the anchor. The later links need a trail unless their section is followed, and the anchor has no way to get one. At 626e01b6 an anchor took every section's links on their certificates. A bisection left six commits, of which 562d8337 ended that. The test of LD19 has one section, and tells the anchor its place.

**Fix.** An anchor that has no place, and no live key where it is, visits a section that probes it, once it holds a live key there (`visitLive`). That changes only which section it follows. It still takes the seat only if the latest key lists it.

**Test.** `TestANetworksOnlyAnchorFindsItsSectionWithOnlyItsKeys`, with two, four and eight sections. The first case, on real processes, passed 6 of 6.

**Cost.** The anchor needs one more probe. With two sections, in a test of a few nodes, it is back after 36 to 41 s, where 626e01b6 took 30 s.

**What remains.** This does not end the wait of a sole anchor that has only its keys and is told to leave at once ([WA63](WA63.md)).
