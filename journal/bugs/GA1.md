# GA1. Two copies of a gateway whose clocks disagree can mistake the order of a post and a deletion

State: fixed. It was what is left of [BI8](BI8.md).

**Found by.** The developer who was fixing BI8.

**How it showed.** A copy that was cut off saved a post. Another delivered that key and deleted it a second later, by a clock that was a minute behind. The first then took its post for a new use.

**Cause.** Neither copy had heard from the other, so only their clocks say which came first.

**At first** no fix seemed possible while a gateway that is cut off answers 202. A post from before the deletion must not be sent, and one from after it must. With a wrong clock the two leave the same disk and the same log.
A margin would only turn repeats into messages that are never sent. To give no 202 without the network would do, but to save mail in an outage is what the gateway is for, and `TestOneKeyMakesOneMessage` demands it.

**Fix.** That proof assumes that a post after a deletion must be sent. A deleted key is now spent, so the order does not matter: see [the log of keys](../gateway-keys.md).

**Test.** `TestALatePostOfADeletedKeyIsNotSentAndLosesNoLaterOne`, `TestADeletedKeyIsSpent` and `TestCopiesAgreeOnOneMessageForEachKey`, in `internal/gateway`. "a gateway that is restored late repeats nothing" in `TestApplications`.

**Cost.** A key cannot be used again, and spent keys take room for good: about 16 bytes each, or for each 1,000 that count up.
