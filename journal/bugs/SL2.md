# SL2. After a split on full machines, members began to copy each bequest again and again

State: fixed. It was a part of [LA3](LA3.md).

**Found by.** The developer who was fixing LA3, on real processes.

**How it showed.** In 70 s of `harsh-attack.json`, `Bequest` took 28 s of CPU, more than any other message. It took over three quarters of the time that several members of one new section spent on messages, and they lagged by over 4 s.

**Cause.** Each member of the other half offers its mail at every tick. An heir gave up a copy after one tick and started another, and each start hashes what has changed in its state.

**Fix.** A copy also has the backoff.

**Test.** `TestASwampedMemberDoesNotStartToCopyABequestAgainAtEachOffer`.

**Cost.** On a swamped machine a copy that has failed is tried again up to a minute later, and its owner waits that much longer for a new place.

**Attacked.** Only read.
