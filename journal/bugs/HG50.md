# HG50. A stalled disk froze a whole node

State: fixed.

**Found by.** A review of what [the surroundings](../surroundings.md) admit. It was listed as a part of [KN14](KN14.md).

**How it showed.** The writes to one member's store were held up. That member no longer answered even `status` or `/livez`.

**Cause.** A node has one processor by default. While its disk had been quick, the log was written and synced by raw system calls, which do not give that processor up.

**Fix.** That speed-up is deleted, with its two thresholds and their test.

**Test.** `TestOpenBugs/HG50`, and `TestANodeAnswersWhileItsDeviceStalls` for the ring.

**Cost.** Each sync may wake another thread: see [the costs](../cost-since-626e01b6.md). [A ring](../waking.md#the-log) has since won that back.
