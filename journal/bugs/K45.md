# K45. The system fails some demands that its tests once made

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Tests were loosened when the message path was replaced, and when leaders came to give credit. [The journal](../test-runs.md#tests-that-were-replaced) lists them.

**Cause.** The new path trades these for recovery from overload. It retries by offers, keeps mail for a dark section at the entrance, and lets a member judge its leader only by its own turn.

**Fix.** Four of the old demands are met again, and are ordinary checks: those of `TestSilentRelaysAreGoneRound`, `TestAPacketIsSentAnotherWayOnceAndNotWhenItIsOld`, and, with [K42](K42.md), the two that a leader which dawdles is left.
So is that of `TestOneClientsLongRunsHoldUpNoOtherHostOnFullMachines`, where one client had an honest leader barred 22 times. Its long runs kept the window shut for longer than the members wait. A leader now admits one send of each member in every 8 s, even beyond its window (`outbox/owed.go`).
`TestAllMailForASectionThatIsCutOffIsAcceptedDespiteStuffers` has passed since about the time that [excuses](../healing-by-destination.md) came. The cause was not traced.
That of `claim_busy` is [LA5](LA5.md). None was tried for the rest. A loaded member must leave a leader that gives it no turn for 16 s if its other calls are to meet P4, so the demands for longer patience and no bar conflict with `TestBusyMembersLeaveALeaderThatGivesThemNoTurn`.

**Test.** These are expected to fail. Most are in the two files `former_demands_test.go`.

| Test | It demands | It finds |
|---|---|---|
| `TestOnlyTwoSmallPacketsAskAfterASlowParcel` | 2 packets | 8 |
| `TestAMemberThatIsSilentForAMomentIsNotSentTheMessageAgain` | 1 send | 3 |
| `TestSyncsShareOneAllowanceWhileMailIsTakenOver` | At most 31,024 held | 33,024 |
| `TestAnIdleMemberSoonFeelsCongestionAndItsEnd` | That slow links count as load | They do not |
| `TestABusyMemberNeitherRacesNorBlamesALeaderThatIsLate` | 19 s of patience, and no bar | 16 s, and a bar |
| `TestBusyMembersTakeTurnsAtOverrulingTheirLeader` | At most 5 calls served by followers | 24 |
| `TestABusyMemberBelievesItsLeaderButForOneCallIn20Seconds` | 0, 1 and 2 calls served after 19, 39 and 59 s | 1, 1 and 10 |

The old load of `BenchmarkPauseUnderJunk` is not back.

**Cost.** The window can be exceeded by one outbox for each member in 8 s. `make flat` gave 70 and 182 receipts a second, after 75 and 182.

**Known issue.** On full machines an honest leader that is 16 s late is passed over, and a burst for a section that is cut off may not all be accepted until it is back. These cost time and traffic, and no mail.
