# WX3. Once a restored section had merged, drains ended as complete without mail that had a receipt

State: fixed.

**Found by.** An independent test of the message path.

**How it showed.** Drains rightly exited with 6. Seconds after a merge they exited with 0.

**Cause.** The time of a restore was each member's private note. The sibling's members, and newcomers, counted as intact witnesses of mail that they had never held.

**Fix.** Members tell their section and its sibling, with the prefix. A node takes the notice over from more than half of a roster. See [the decision](../known-restores.md).

**Test.** `TestNoHistoryHidesARestore` and `TestANoticeTakesOverHalfOfItsOwnSection`.

**Cost.** One new message and one new row, which replaces the old one at the first start. For two hours after a restore, each member sends about 50 short messages a tick.
