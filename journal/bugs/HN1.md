# HN1. The reserves of a section that merges lose their places

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `TestMergesWithASiblingThatHasSplit` failed at one seed in 60. Three reserves were left out of a merge, joined again elsewhere, and made the merged section split. With tickets they would only have waited, but the merged section could be short of nodes.

**Cause.** A node asked the sibling for a place only once it had heard of the acceptance. Nobody tells a reserve of a neighbour's keys at once, so it often heard too late.

**Fix.** A node of a section that has asked to merge also asks for its place whenever it gives a `Ready`, as it does before the yield, and at each tick.

**Test.** `TestTheReservesOfASectionThatYieldsKeepTheirPlaces`, in the simulator.

**Cost.** A few more requests.
