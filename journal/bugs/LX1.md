# LX1. A work queue that finishes one device's job drops the unfinished jobs from that identity's other devices

State: fixed.

**Found by.** An independent test of queues under load.

**How it showed.** Two gateways with leases lost four jobs that had receipts.

**Cause.** It is [TH3](TH3.md), which a review found too.

**Fix.** That of TH3. The commands and the gateway use the Go client's queue, and TypeScript's keeps one prefix for each identity already.

**Test.** Those of TH3, and `TestAQueueKeepsItsRulesThroughRandomHistories`.

**Cost.** As in TH3.
