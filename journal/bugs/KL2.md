# KL2. A gateway's snapshot answered a GET with the receipt of a use that had been deleted

State: fixed. It was left by [GA10](GA10.md) and [GA11](GA11.md).

**Found by.** A tester who was attacking those fixes, on real processes, in three rounds of four.

**How it showed.** A gateway was frozen while keys were on their way. A copy delivered and deleted them, and used them for other content. When the frozen one went on, a GET that came before its link was back gave 200 with the first use's receipt.

**Cause.** A GET of a pending key had no reading of the log, and the outcome that it waited for caused none. So it went by the log as it was before the snapshot.

**Fix.** A GET that finds its key pending, and then sees it end, waits for a reading that begins after that.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestApplications/a_gateway_with_an_old_memory_knows_of_deletions` demand the outcome.

**Cost.** One more drain for such a GET, which gets 202 if its `wait` ends first. A new post waits while outcomes are being saved.

**Attacked.** A tester attacked it on real processes, and it held.
