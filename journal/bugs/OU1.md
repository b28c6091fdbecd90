# OU1. Members with old or empty disks catch up from each other, lose mail that has receipts, and fork the key

State: fixed. The same bug is OU2, DI1, HA2, PR2 and K2, and DX1 where there is no attacker.

**Found by.** The review of 273faac.

**How it showed.** Eight of 25 miss some mail. Nine that have it come back with old or empty disks, while the other eight are paused or cut off. Seventeen then tell a reader that the mailbox is empty, give a second receipt for one number, or give the key a second successor. On real processes twelve wiped members and a pause lost 38 messages for good.

**Cause.** A restarted member copied any 16 others, and counted its own disk as the last of a quorum. Members answered although they were catching up themselves.

**Fix.** A restarted node is unsure, and says so with its tree. It catches up until the unheard and the unsure, of which at most a minority count, are fewer than a quorum (`membership/doubt.go`). No timer ends that. Meanwhile it confirms mail only in readers' rounds, which make no receipt. `status`, `/readyz` and the log name whom it waits for, and `lanternet node --without` is the operator's word. A first start is no restart.

**Test.** `TestOldDisksLoseNoMailThatHasAReceipt`, `TestFreshSnapshotsGiveAKeyNoSecondSuccessor`, `TestFreshSnapshotsLoseNoMailThatHasAReceipt` and `doubt_test.go` in `internal/protocol/core`; `TestMembersWithEmptyDisksDoNotCatchUpFromEachOther` and `TestOldAndEmptyDisksBeyondTheThird` in the simulator; `TestDeliveredMailSurvivesAMinorityThatComesBackWithoutIt` in the recorder; and the outside checker's runs `empty`, `old`, `lost` and `fork`.

In the simulator a message's 30 s stand still while those that are away and those that have restarted could hide a certificate, and after 15 s an operator names members that are dead or hostile (`sim/doubt.go`).

**Cost.** A section that restarts whole needs 21 of 25, not 17, or else its operators. So a silent third and a power cut stop it. That cannot be avoided: it looks just like twelve old disks beside five holders that are cut off. `Contents`, `Propose` and `Status` gain fields.

**Attacked.** Several hundred random runs of restores, wipes, power cuts, cuts, lost messages, joins and leaves, in sections of four to seven, lost no mail that had a receipt. `Marks`, `List` and the rounds for an acceptance are withheld by a member that is unsure. A hostile coordinator gets round the rule for readers' rounds (BF3).
