# LD20. After an outage that outlasts a key, a section with a minority of old disks may never be revived

State: fixed. [RV1](RV1.md) is what is left.

**Found by.** A tester who was attacking SY2 and SY3, on real processes: nine times in 19 with sections of nine or ten. Two runs with sections of the default size were revived.

**How it showed.** Mail flows between two sections. Two or three members of one are cut off for a moment, and then all nodes are down for longer than a key lives. Four of the others come back with old or empty disks.
All nine are up and say `expired`, but they agree on no renewal, so `checkpoint` has nothing to sign. Nothing is lost, but accepted mail waits.

**Cause.** Only three remember the last receipts, and those are under the far section's key, which has expired. Such a receipt releases mail only if over a third have seen it while it was live. But a quorum less a minority may be only a sixth.
So no closing state satisfies a quorum: the release satisfies three, and to hold the mail again takes bodies that nobody has any more (`Choose` in `repair/scales.go`). In other runs the restored members never catch up, since they cannot believe the same receipt (`undisputed`).

**Fix.** No expired receipt erases more than it did. Instead the section may go back to the messages that it still has, and [LD21](LD21.md)'s fix brings it forward again.

A closing state must satisfy all but a third of the reports, which is one less than a quorum if the roster divides by three. Over a third of the members are honest and have signed for whatever a quorum has, so one of those is still among them. Exactly a third used to be too few to be witnesses and too many to be left out, and the model had tried only rosters of four and seven.

A member that has forgotten passes over mail behind a receipt that it cannot believe, once its own key has expired, it has seen all the others' trees, and none of them has a certificate for more than it holds (`mayPassOver` in `repair/disputes.go`). Such mail was promised to nobody, so its sender still has it.

**Test.** `TestASectionIsRevivedThoughAThirdOrFewerRememberAReceipt` and `TestAllStreamsGoOnAfterAnOutageWithAMinorityOfOldDisks`, in `internal/protocol/core`. The second passed with 200 seeds of six to twelve members, and eight of 21 to 25. `model/doubt_test.go` now has rosters of five, six and nine too.
On real processes, `TestMailGoesOnAfterALongOutageWithAMinorityOfOldDisks` in `internal/livetest/record` revived neither a section of nine nor one of ten without the fix, and both with it, three times each. `TestAMemberThatHasForgottenPassesOverNoCertifiedMail` guards accepted mail.

**Cost.** Some delivered mail is offered again, and some that was never accepted is sent again. More sections go back to before a receipt, with the risk of [RV1](RV1.md), where they used to stand still. By reading, if only the far section's key has expired and over a third have forgotten, they still wait until their own has too, since a certificate that they have signed would count until then.

**Attacked.** A tester attacked it on real processes. Of 16 revivals 14 passed, and the other two showed [RV2](RV2.md).
