# DI2. A member that comes back forgets its votes, its lock and its seal

State: fixed. With it, DX2.

**Found by.** The review of 273faac.

**How it showed.** With one old or empty disk, and nobody cut off, a member signed two messages for one number, and signed mail under a key that it had sealed. Beside a hostile third, one old disk forked the key or lost mail.

**Cause.** No copying brings back a vote that a coordinator keeps to itself, and a node could not tell that its disk was old.

**Fix.** Every promise and probe to a fellow carries a mark that is on the sender's disk, and fellows show it after a restart (`membership/marks.go`). A node that is shown a later one than its disk's, or has an empty disk, signs no mail under any key that it may have signed under, and asks for a new one (`forget.go`). It helps to close the old key only with the word of all the others: it reports after they have stopped signing, and votes only in rounds that it cannot have been in, locked on the latest polka (`agreement/wary.go`).

**Test.** `TestAMemberThatComesBackSignsNoMailUnderAKeyThatItHasSealed`, `TestAMemberThatComesBackSignsNoSecondMessageForANumber`, `TestOldDisksGiveAKeyNoSecondSuccessor`, `TestASnapshotFromJustBeforeAVoteIsDetected`, `TestAHostileThirdCannotHurryOldDisksIntoClosingAKey` and `forgetting_test.go` in `internal/protocol/core`; `wary_test.go`; and the model's `TestAMemberThatForgets`.

**Cost.** A handover for each restore or wipe, during which that member counts as crashed. One sync in 10 s on an idle node, and about 35 bytes on each frame with a promise. Two new messages. A hostile member can ask for four needless renewals an hour.

**Tries that failed.** Settling for 20 of the 24 others after ten minutes: a longer cut then forks the key.
