# K48. A captured section with an expired quorum misled sections whose keys were stale

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** A captured section vouched for false successors of its neighbours' expired keys. Where those keys were the newest that others held, 174 of 175 honest nodes accepted one, and 14 streams between honest sections had no receipt.

**Cause.** A verifier whose newest key of a section had expired could not tell the branches apart by their links, and believed one trail of vouches, which might pass through the captured section.

**Fix.** Both verifiers then demand two trails by separate ways, or a checkpoint, for any branch with a link from an expired key. That is judged when the links are accepted, since a trail can be planted before the key expires.
Two such ways exist to every section that is no neighbour, in any tree: one crosses the first differing bit at once, and the other last. So a stale node asks by both, and still needs no anchor. It hands both trails to its fellows.
A client takes such a key from its section's table. It now takes two captured sections on separate ways, or the other half of a network of two sections against a node whose own key has expired.

**Test.** `TestHowFarTheHarmOfACapturedSectionSpreads`, where nobody is misled now, the four stories "a captured section vouches…" in `attacks.json`, `TestTwoWaysThatShareNoSectionLeadToEverySection`, `TestAStaleSectionWithOneWayBlockedNeedsTheAnchorsAndNoMore` and `TestAClientGetsAKeyThatFollowsAnExpiredOneFromItsSectionWithNoAnchor`.

**Cost.** A stale section's first mail takes one more routed round trip, and a second trail. While a section on one of the two ways is down, it needs the anchors, and waits if they are down too.
So does a stale neighbour that only one other section can vouch for. A client with `Config.Walk` needs a checkpoint for each distant section whose key has expired. The wire format changed: `AskSecond`, and two bytes in a `Tell`.

**Tries that failed.** Trails that merely share no section: the captured one splits, and each half vouches. So they must share no region, which is the widest prefix around a section that does not hold the verifier.
To ask only whether the head at the key's place has expired: the captured section merges with a forged sibling and splits again, and has the end of that vouched for.
And with nothing but trails, two stale neighbours of a merge each waited for the other. So the half of the merge that each has accepted stands for one trail (`TestASectionThatSleptThroughANeighboursMergeCatchesUp`).

**Attacked.** In 40 random lopsided trees of stale sections with no anchor, all mail came within 15 s, also with a member of each section that strips trails. A live head is no witness for a branch that steps over it. An application followed a distant merge with no anchor in 18 simulated runs, but none of those reached the clients' `doubted`, which still has no test. Two attacks worked: [BL4](BL4.md) and [BL5](BL5.md).
