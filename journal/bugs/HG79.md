# HG79. Questions for a second trail multiplied without end

State: fixed.

**Found by.** A test of a few nodes for [HG57](HG57.md).

**How it showed.** With the anchors off and one way dark, a node and its neighbour exchanged 100,000 frames without any time passing.

**Cause.** An attempt remembered only the last key for which it had sought a second trail. If two keys lacked one, each answer about either led to a new question, which went to four members.

**Fix.** It remembers all the keys of the attempt.

**Test.** `TestAnAttemptSeeksOneSecondTrailForEachKey`.

**Cost.** None.
