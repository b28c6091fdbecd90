# GA1. Two copies of a gateway whose clocks disagree can mistake the order of a post and a deletion

State: open. It is what is left of [BI8](BI8.md).

**Found by.** The developer who was fixing BI8.

**How it showed.** A copy that was cut off saved a post. Another delivered that key and deleted it a second later, by a clock that was a minute behind. The first then took its post for a new use.

**Cause.** Neither copy had heard from the other, so only their clocks say which came first.

**Fix.** None is possible while a gateway that is cut off answers 202. A post from before the deletion must not be sent, and one from after it must. With a wrong clock the two leave the same disk and the same log.
A margin would only turn repeats into messages that are never sent. To give no 202 without the network would do, but to save mail in an outage is what the gateway is for, and `TestOneKeyMakesOneMessage` demands it.

**Test.** `TestAPostFromBeforeADeletionByASlowClockIsNotSent`, in `internal/gateway`, which is expected to fail.

**Known issue.** If one copy of a gateway saves a post while it is cut off, and another deletes that key, their clocks decide which came first. If those differ by more than the time between the two, the message may come twice, or be called `unknown` and not be sent. Keys that are not deleted are safe.
