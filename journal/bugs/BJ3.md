# BJ3. An anchor with an empty disk and an old network file signs again for a slot that is taken

State: fixed. It was left by the fix of BA11.

**Found by.** Someone who was attacking other fixes.

**How it showed.** An anchor is set up afresh with the file that it was first given, and copies the others' certificates before it has heard of the latest revision. Once it had, it gave a taken slot to a second node.

**Cause.** It could not check certificates under a revision that it did not know, passed over them, and counted the page as copied.

**Fix.** Such a page does not count, and is asked for again. A hostile anchor gains nothing by that which silence would not give it.

**Test.** `TestAnAnchorWithAnOldNetworkFileSignsNoSlotTwice`.

**Cost.** Such an anchor issues tickets only once it has the revision.

**Attacked.** By reading only. A page counts only for the session and the place that were asked for, a refused page does not move that place, and an unknown revision in a hostile anchor's page holds up only that anchor's copy. Nothing was found.
