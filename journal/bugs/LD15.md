# LD15. After rival revisions had been cured, a restarted anchor waited for good for anchors that were up

State: fixed.

**Found by.** A tester of the operator's tools, on real processes, three times in three.

**How it showed.** One anchor had taken the other of two revisions with one number, and all had then taken the next. Restarted, it issued no tickets.

**Cause.** It would not go on without the certificates under a revision that it did not know, in case it was merely behind. It never comes to know a rival.

**Fix.** A page names its sender's latest revision. An anchor that has that one is not behind, and passes over what it cannot check.

**Test.** `TestAnAnchorThatHadARivalRevisionCatchesUpAfterTheCure`.

**Cost.** `Tickets` has one more field. That anchor may sign for a slot that is taken under the rival, but most of the others will not.

**Attacked.** A tester attacked it on real processes, and it held.
