# HG72. After a power cut, a healthy section can expire while its neighbour is being rescued

State: fixed.

**Found by.** An independent test of the fix of [KN7](KN7.md), on real processes, in 3 of 3 runs. That fix, 5714dedf, caused it: baa1d0bb passes.

**How it showed.** Two sections of five lost power. Two machines of one never returned, and its rescue was ordered at once. The other section came back whole and served, but made no new key, and stopped when its key expired. Nothing was lost.
Until then `status` and `rescue --dry-run` called it healthy. One warning in the log was the only sign.

**Cause.** A restarted section makes no key until a neighbour's quorum has answered. A neighbour that has lost its quorum is founded again only once its own key has expired by every clock.
So the healthy key expires first, unless it is over ten minutes younger, however prompt the operators are. `KeyCheck.overruled` counts only an order for the node's own section.

**Fix.** A member that has waited 10 s for a neighbour says so, in `status` and to a survey. If too few are left to make a key, `rescue` lists the section as `unconfirmed`, and the same order ends its wait.
An order for the neighbour alone does not: its signers would not have been told of the risk to this section. That the wait needs an order at all is [HG74](HG74.md).

**Test.** `TestOneOrderAlsoSavesAWholeSectionThatHasRestartedBesideAStoppedOne`, `TestASealedMemberThatWaitsForANeighbourIsNotReady` and `TestOpenBugs/HG72`. That script now waits for the warning before it orders the rescue, as the manual has operators wait a minute.

**Cost.** One more field in a status and in a survey's report.
