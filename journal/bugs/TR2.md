# TR2. A receipt that is forged with an expired key erases accepted mail at a handover

State: fixed. Part of K8, of which [HN2](HN2.md) is the rest.

**Found by.** The review of 273faac.

**How it showed.** One member put a receipt in its report that it had signed with the expired key of the recipient's section. After the handover an accepted message was in no outbox and in no inbox. That worked for an hour after the expiry, and after an outage for any time. A member that was catching up took such a receipt too.

**Cause.** All members must judge a closing state alike, so evidence in it is judged as of the closing key's birth. To refuse old receipts outright would stop a section in which only some members hold a genuine one.

**Fix.** A receipt whose key has expired, and which is not in the key's root, is in doubt ([`scales.go`](../../internal/protocol/repair/scales.go)). A member votes for a state in which one erases its mail only if it erases nothing that a quorum's reports hold, or over a third of the members report that release. The leader otherwise takes the release back to the furthest that may stand, with the messages from whichever reports still hold them, and leaves out the reports that do not then fit. The honest members' reports always suffice, [even if an outbox is full](BG1.md): over a third of the members are honest and signed for each message, and either all of those have released it or one still holds it. A member that is catching up takes no such receipt, so each honest member is a true witness.

**Test.** `TestARevivedSectionTakesNoReceiptUnderAKeyThatExpiredWeeksAgo`, `TestAHandoverTakesNoReceiptUnderAKeyThatHasJustExpired`, `TestReceiptsThatHaveExpiredNeitherEraseMailNorStopAHandover`, `TestAMemberVotesForNoStateThatErasesItsMailOnAnExpiredReceipt`, `TestAnExpiredReceiptErasesNoAcceptedMailOfAForkedStream`, `TestAMemberThatHasForgottenDoesNotPassOverMailBehindAnExpiredReceipt` and `TestARestartedMemberTakesNoReceiptUnderAnExpiredKey`, in `internal/protocol/core`.

**Cost.** Nothing while no receipt is in doubt. Otherwise the leader copies the reports twice, may wait for more than a quorum of them, and some delivered mail is offered again. A closing state may now hold what members have released since the root. A member that is catching up passes over an outbox whose receipt is in doubt, until the next root. If its own disk was old or empty, and the outbox holds mail that it lacks, it waits for that root or, once its own key has expired, [weighs the receipt](BC1.md).

**Tries that failed.** Judging evidence as of the time when the key should have closed cures only handovers that are on time. Keeping every body until its receipt is in a root was not built: it would keep an hour's delivered mail on disk, and an outbox could not take back more than it may hold.

**Attacked.** Old disks under an expired key of their own section lost mail ([BC1](BC1.md)), and a captured section can use this rule to stop another ([BC2](BC2.md)). By reading, a state that takes a release back can drop no mail whose certificate a quorum keeps, forked or not. A forged receipt for a number below the members' own release erased nothing. The rule has since become [HN2](HN2.md)'s.
