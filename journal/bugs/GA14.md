# GA14. A gateway with an old memory answered a right post with 422

State: fixed. It was left by [BI7](BI7.md).

**Found by.** A tester who was attacking that fix, on real processes, three times in three.

**How it showed.** A gateway was frozen while a key was pending, and a copy delivered and deleted it. A post of new content with `wait=0` then got 422.

**Cause.** Such a post waited for the log only as long as `wait` said, and was then answered from the journal.

**Fix.** It waits until the log has been read. That leaves nothing that depends on the first reading since the start.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestApplications/a_gateway_with_an_old_memory_knows_of_deletions` demand the outcome.

**Cost.** In an outage a real mistake gets no answer, where it got 422.
