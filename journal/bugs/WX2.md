# WX2. If a restored section's members did not all start together, drains ended as complete without mail that had a receipt

State: fixed.

**Found by.** An independent test of the message path.

**How it showed.** Half of a restored section started 8 s before the rest. `recv --drain` exited with 0, and lacked a message from the same section.

**Cause.** A member learnt of its restore only by asking its keepers. The late members caught up first, passed the check though they were restored, and vouched for the early ones, which then never asked.

**Fix.** A member that knows of a restore, or has yet to rule one out, vouches for the key but not for the disks. Whoever lacks that word asks its keepers. See [the decision](../known-restores.md).

**Test.** `TestNoHistoryHidesARestore`. The simulator now takes a `RestoredError` only after a majority's restore.

**Cost.** For two hours after a restore, a member that restarts asks its keepers too.
