# LO71. A second restart, an empty log or an earlier gap keeps a restored section from fetching its lost mail

State: fixed. Holes in the fix of [KN7](KN7.md).

**Found by.** An independent test of the fix of [LO68](LO68.md), on real processes. The last two cases were found by reading.

**How it showed.** In each case a section was restored whole, its lost mail did not come back though a source retained it, and drains exited with 0.

| Case | Cause | Fix |
|---|---|---|
| It restarted again before its neighbour was back (2 of 2 runs). | Its disks then had later counters than their keepers. | A disk keeps the gap between one run's last counter and the next run's first, until it has passed the key check. A counter in a gap proves a restore. |
| Most of the source had new stores (3 of 7 runs). | One pass over an empty log ended a member's refill. | It goes on with other members, so that its section tries about 50 logs. A section of four tries all. |
| The stream had passed a gap before (2 of 2 runs). | Its mail was fetched for its first inbox, which ends at the gap. | Each message goes to the sequel in which it belongs. |
| A keeper got a new counter before it was asked for the old one. | The new one took its place. | Until the check has passed, a member leaves counters only with keepers that have answered. |
| A clock had once been ahead. | The logs were read from the time in the disk's counter, which never falls. | They are read whole. |

**Test.** `TestARestoreIsShownLate`, `TestMailIsRefilledFromTheOnlyLogThatHasIt`, `TestAStreamThatHasPassedAGapIsRefilled` and `TestMailIsRefilledThoughTheCountersAreAheadOfTheClock`, in `internal/protocol/core`. The first three cases pass on real processes.

**Cost.** After a restore, each of 25 members reads two whole logs of each source, and not a part of one. A disk keeps 16 gaps, so a restore that follows 16 unchecked starts must be shown before the next.
