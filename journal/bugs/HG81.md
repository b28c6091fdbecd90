# HG81. A member routed its client's question for a key again at once, for ever

State: fixed.

**Found by.** `FuzzSplice`, at 4fb3f2bb with [another order of leaders](../cost-of-churn.md#hostile-leaders). It was not traced then.

**How it showed.** The machines never came to rest. On that build 14 of the inputs 0 to 399 end so, and in each the last frames are a routed `Ask` and its `Answer`. No mail was lost.

**Cause.** A member that lacked its own section's vouch took a good trail for none. Each answer was first believed, which started the count of attempts again, and then found wanting.

**Fix.** a2232d08 had mended it 20 minutes later, for another reason. With only its three lines of `trust/forward.go`, all 14 inputs pass on the old build. At de02cb6d the inputs 0 to 599 pass.

**Test.** `TestAMemberThatLacksItsOwnSectionsVouchAnswersWithTheRestOfTheTrail`.

**Cost.** None.
