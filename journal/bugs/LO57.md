# LO57. A second change of anchors that was drafted too soon voided receipts

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** B replaced A, and C was drafted in B's place before A had closed its log. Receipts from between the first draft and its publication got exit 9 for good.

**Cause.** B's restamp came after the head that the second draft sealed, and a timestamp holds only one restamp. `revise` took B's log for whole.

**Fix.** `revise` counts no anchor that is closing its log, or awaits closed logs. It refuses the draft, and says to wait for `network stamps`.

**Test.** `TestALogThatIsBeingRestoredIsSealedButDoesNotCount`, in `cmd/lanternet`.

**Cost.** If the former anchors are lost, a second change within their overlap takes `--abandon-stamps`.
