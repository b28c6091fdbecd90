# DX1. Hostile members and snapshots that nobody can tell from current disks end a drain early, or fork the key

State: fixed. What is left is DK1, and its price is BJ5 and BJ6.

**Found by.** The review of 273faac.

**How it showed.** Eight hostile members, one member that is then restored from a snapshot twelve seconds old, and eight others sign a receipt. Those eight are cut off, and the rest say that the mailbox is empty.
One hostile member is enough beside snapshots from during a cut. With no attacker, founders that start afresh from their founding directories do the same, beside a third that start for the first time.

**Cause.** A restarted member allowed for old disks among the members that it heard, but not for liars. And a directory that said that it had never run was believed, though it may be a copy.

**Fix.** It counts a hostile third with the unsure, and both together as at most a minority (`membership/doubt.go`). No disk says any more that it has never run. Only the simulator, which makes its nodes, says so of them, and a node that starts afresh within its process, when its clock is put right, stays as sure as it was.
An operator's word now travels in `Contents`, and counts for all, under that key, once over a third have given it.

Of 25, a member goes on if 17 others are sure, or if at most four are unheard. In the first case a quorum that signed has nine of those 17, and so an honest one that remembers. In the second it has 13 that were heard, and so one beyond any minority of liars and old disks.

**Test.** `TestAHostileThirdAndAFreshSnapshotGiveNoWrongAnswer`, `TestOneHostileMemberAndSnapshotsFromDuringACutGiveNoWrongAnswer`, `TestFoundersThatStartAfreshBesideLateOnesGiveNoWrongAnswer`, `TestARestartWaitsIfItAndTheDeadAreOverAThird`, `TestOperatorsWordIsPassedOnOnlyUnderItsKey` and `TestAHostileThirdCannotExcuseThoseThatARestartWaitsFor`.

**Cost.** A restart waits, and names whom for, if five or more of 25 are unheard and they and the restarted are over a third: one restart beside eight, or four beside five. The section then stands until one returns, or until `--without`.
So a hostile third that falls silent can stop its section at any one restart, until that node's operator names it. That cannot be avoided, since the member sees just what it does in the attack above.
Faults of a third or less never wait, nor does any number of restarts beside four dead members. Founders need 21 of 25 to begin, as after a power cut. In a section of four nothing changes.

**Attacked.** An operator's word from long before gave a wrong answer (BJ1), and liars could keep restarts in store to stop a section later (BJ2). Both are fixed. The sum itself held, in 100 seeds of old and empty disks and on real processes.
