# WA78. `status` and the manual misdescribe a section of which a quorum was rolled back

State: fixed.

**Found by.** An independent test of restores, on real processes.

**How it showed.** Six of seven members were restored from snapshots, and the seventh kept its disk. The section stayed stopped with all seven up. `status` told the operator to bring back six running members, the node itself among them. The manual said that the members wait for their fellows, and fetch.

**Cause.** The seventh member's rollback counters prove to the six that their disks are old. They are a quorum, so they may have signed something that no running disk holds, and they wait for their current disks or an operator's word. That is meant (`TestAQuorumOfEmptyDisksWaitsForItsOperators`): to go on would give up mail with receipts while its disks may still exist. But `status` showed it as a wait for missing members.

**Fix.** `status` at those members names the cause and the two cures, and the manual has the case. The wait is unchanged.

**Test.** `TestStatusTellsLostDisksFromMissingMembers`. On real processes the section stopped when the six started 3 s apart, and a rescue order ended that within a second, with no mail lost. When they started together it went on by itself, in two runs.

**Cost.** None.
