# HY1. With the register, two restored anchors can fork a refounded key by a revival

State: open.

**Found by.** An independent test of restores and the register, on real processes.

**How it showed.** It is [HX2](HX2.md) with one more restored member, and nobody is hostile. Three members of seven are off, with anchor D. The other four (anchors A, B and C, and member x) are refounded, and give a receipt. Power fails. A, B and x return from backups from before the refounding, and so do the three. C stays away.

Within 4 s the six have a second successor. They give receipts, and a drain exits with 0 without the first letter. When C returns, all report the fork. If x stays away too, nothing forks.

**Cause.** From reading the code: `remembers` guards only `stall.propose`, and `valid` for a `chain.Refound`. `hearing.proposal` and `valid` (`internal/protocol/register/hearing.go`) take the members' own claim with no such check. [The decision](../second-refoundings.md) relies on a quorum of members having caught up. But `hideQuorum` (`internal/protocol/recovery/catchup.go`) rules out only that a quorum hides among the unheard, hostile and restored, and a refounding takes just over half. By that count, 9 restored of 25 are enough after a refounding with 13. `KeyCheck.Passed` is true for an expired key, so the members wait for no neighbour.

**Tried.** Nothing yet. An anchor that may have forgotten an entry could vote for a revival only on a rescue order, or once so many members have caught up that no refounding can hide among the rest. With a minority restored, that is in effect all. Add members' claims to `model/refounding_test.go` first. The cost would be a person after a power cut beside a dead anchor and a dead member.

**Test.** `TestRestoredMembersReviveNoKeyThatWasRefounded`.
