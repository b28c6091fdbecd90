# HG122. A sole anchor that has only its keys can stay out

State: open.

**Found by.** An independent test of restores, on real processes, in 10 of 15 runs. 626e01b6 passed all of 11.

**How it showed.** In a network of two sections whose first key had expired, the only anchor restarted with only `node.key` and `anchor.key`. It stayed `seeking`, and a new client's `send` exited with 6. Nothing was lost.

**Cause.** A node without a place visits any section, and follows only that one. Only the anchor's own section keeps a checkpoint for it ([LD19](LD19.md)), and that may be for an earlier key than the one that recalls the anchor. The later links need a trail unless their section is followed, and the anchor has no way to get one. At 626e01b6 an anchor took every section's links on their certificates. A bisection left six commits, of which 562d8337 ended that. The test of LD19 has one section, and tells the anchor its place.

**Tried.** The anchor visits the section that probes it, once it holds a live key there. It then came back in all of 18 networks of two, four and eight sections, in a test of a few nodes. The full tests had not run on that change.

**Test.** `TestANetworksOnlyAnchorFindsItsSectionWithOnlyItsKeys` is expected to fail.
