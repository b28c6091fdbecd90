# DX1. A hostile third and a snapshot only seconds old can end a drain early, or fork the key

State: open. Without an attacker it is fixed (OU1), and the mail comes back (OD1).

**How it showed.** Eight hostile members, one member that is then restored from a snapshot twelve seconds old, and eight others sign a receipt. Those eight are cut off, and the rest say that the mailbox is empty.

**Cause.** No honest member that the restored one can hear has had a mark from it since the snapshot. What it sees is exactly a plain restart beside eight dead members, when the section must go on. The same holds for more than a minority of such snapshots with no attacker, and for a whole section that is rolled back together. By reading, nine snapshots from the instant before a vote that only an unheard leader holds are not found out either.

**Test.** `TestAHostileThirdAndAFreshSnapshotGiveNoWrongAnswer`.

**Known issue.** If a member is restored from a snapshot only seconds old while a third of its section is hostile and another third is cut off, a drain can end without mail that has a receipt, and the key can fork; so too if most of a section is rolled back together. No fix is possible without a counter that snapshots cannot roll back.
