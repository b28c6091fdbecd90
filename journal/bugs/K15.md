# K15. Some forks are reported only where they are seen

State: open.

**How it showed.** One node is shown a rival revision of the network file, refuses it and reports it. No other node hears of it.

**Cause.** Only the evidence of a fork of an accepted key is passed on. A rival revision is not. Nor is a branch that leaves the chain behind a base or a pruned key, for which a node has no evidence that would convince another.

**Fix.** Not yet tried. Rival revisions could spread as evidence does. For a branch, the node would first have to fetch the chain back to where the two part.

**Test.** `TestARivalRevisionThatOneNodeIsShownIsReportedByAll`.

**Known issue.** A rival revision of the network file, or a rival branch that parts from the chain further back than a node holds it, is refused but is reported only by those who are shown it. It takes retired offline keys, or the quorum of an old key.
