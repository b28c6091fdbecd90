# DX1. Hostile members and snapshots that nobody can tell from current disks can end a drain early, or fork the key

State: open. For a minority of old disks without an attacker it is fixed (OU1), but for the founders' case below, and the mail comes back (OD1).

**How it showed.** Eight hostile members, one member that is then restored from a snapshot twelve seconds old, and eight others sign a receipt. Those eight are cut off, and the rest say that the mailbox is empty.

**Cause.** No honest member that the restored one can hear has had a mark from it since the snapshot. What it sees is exactly a plain restart beside eight dead members, when the section must go on. The same holds for more than a minority of such snapshots with no attacker, and for a whole section that is rolled back together. By reading, nine snapshots from the instant before a vote that only an unheard leader holds are not found out either.

**Attacked.** The two cases do look the same, but it takes less than was first thought. Any mix of hostile members and such snapshots that is over a third will do, so one hostile member is enough. A snapshot may be as old as the cut of those who are heard later, and a hostile member can keep them from being evicted. With no attacker, founders that start afresh from their founding directories do the same, beside a third that start for the first time.

**Test.** `TestAHostileThirdAndAFreshSnapshotGiveNoWrongAnswer`, `TestOneHostileMemberAndSnapshotsFromDuringACutGiveNoWrongAnswer` and `TestFoundersThatStartAfreshBesideLateOnesGiveNoWrongAnswer`.

**Known issue.** A drain can end without mail that has a receipt, and the key can fork, if all who remember that mail are cut off while hostile members and members restored from snapshots are together over a third, and no member that is heard has dealt with the latter since their snapshots; so too if most of a section is rolled back together, or over a third start afresh from their founding directories while another third first start. No fix is possible without a counter that snapshots cannot roll back, unless a restart waits for every member whenever the restarted and the absent are over a third: one dead member would then stop a section after any power cut.
