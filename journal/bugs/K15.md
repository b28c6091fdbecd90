# K15. Some forks were reported only where they were seen

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** One node was shown a rival revision of the network file, refused it and reported it. No other node heard of it. So too with a branch that steps over a key which the node holds without its chain.

**Cause.** Only the evidence of a fork of an accepted key was passed on. A rival revision was not, and for such a branch a node has no evidence.

**Fix.** Every `Hello` has a digest of the rival revisions that its sender has seen, and a peer with the same latest revision and other rivals is sent one, after the real one. A branch is routed to the section whose key it steps over.
That keeps its whole chain, so it finds where the two part, and spreads the evidence like any other. A key that comes with no links, on the word of hostile anchors, leaves nothing to show, and a client tells only its application.

**Test.** `TestARivalRevisionThatOneNodeIsShownIsReportedByAll`, `TestARivalRevisionIsPassedOnlyToThoseWhoHoldTheRealOne` and `TestABranchBehindABaseIsReportedByTheSectionThatItForks`.

**Cost.** The wire format changed: a byte more in a `Hello`, and the message `Branch`. Someone with an old quorum can have a node route a branch four times an hour for each section.

**Tries that failed.** To stop when the evidence comes back: a hostile relay can make it, and keep the branch from the section.

**Attacked.** Revisions numbered 0 to 3 from a stranger, and real links mixed with altered ones in a `Branch`, brought no report and no crash. Nor did signed rivals of those numbers crash a node. The load of real branches at scale was not measured.
