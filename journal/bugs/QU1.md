# QU1. One restart beside dead members that are under a third seals a section for good

State: fixed. The first fix of [DK2](DK2.md) caused it.

**Found by.** A tester who was attacking that fix, on real processes.

**How it showed.** Six of 21 are killed, and before they are evicted one other restarts with the disk that it had. It stayed `catching-up`, the fourteen others became `sealed`, and no mail could be sent or read until the dead were back. So it was with 6 of 20 and 9 of 30.

**Cause.** There were two. In the agreement a member with qualms allowed for any minority to be wrong, so it could do without four, though it had caught up without six. And it gave the `Ready` that completed the quorum for the seal, though it could not give the vote that the same quorum needed.

**Fix.** Both are in `membership/qualms.go`.

- It gives no `Ready` while it cannot spare the members that are silent, or far ahead. It probes them first. If the quorum needs its `Ready` it needs its vote too, and if not, the others close the key by themselves.
- In the agreement it allows for a hostile third and those that say that they are unsure, as it does to catch up. That rests on three new rules. Qualms end only if no quorum can have left the first round, so a member that is sure has forgotten no lock and no round beyond the second. The member goes by the second round at least. And each ballot says whether its sender is unsure, since it may have been restored after it answered.

**Test.** `TestARestartGoesOnIfItAndTheDeadAreNoMoreThanAThird` and `TestNoKeyIsSealedForAHandoverThatQualmsWouldStop`, each at every size from 4 to 30, the rest of `internal/protocol/core/sparing_test.go`, three models in `model/sparing_test.go`, and four planted bugs. The tester's script passes with 6 of 20, 6 of 21 and 9 of 30.

**Cost.** A flag in `Ballot`. If the quorum needs a member with qualms, the key is decided in the fourth round at the earliest, where it was the third. Such a restart still takes a new key, which it did not before DK2 was fixed.
A key can still be sealed and not decided if the faulty and the restarted come to be over a third after the seal was asked for, or liars ask for it. That is [BJ6](BJ6.md).

**Tries that failed.**

- To end the qualms themselves by the rule for catching up, so that no new key is needed. `TestARequestThatAnotherHasForgotten` shows in seven moves that a member then signs mail after its seal: another, which is sure again, has forgotten its request.
- To subtract the unsure from the number that it can spare. A liar that says that it is unsure and casts no ballot then counts twice (`TestLiarsThatSayTheyAreUnsureAreNotCountedTwice`).

**Attacked.** A tester attacked it on real processes, and it held beside 6 dead of 21. Smaller sections stalled as [BJ6](BJ6.md) says.
