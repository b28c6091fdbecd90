# OP5. A new anchor issued no tickets until the next handover

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** An anchor was replaced as the manual says. A newcomer was told that its ticket would come at once, and had none after 150 s.

**Cause.** A revision of the network file did not count as a change in what the node knows, so the parts that depend on it were not told until something else changed.

**Fix.** It does now (`Revise` in `atlas/atlas.go`).

**Test.** `TestANewAnchorIssuesTicketsOnceARevisionNamesIt`. In the tester's run the newcomer now joins.

**Cost.** None.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
