# CL3. A gateway survives a failed write to its journal, and then loses, misreports and repeats mail

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** With a disk that was full for a moment, six keys ended as delivered or unknown at random, and one message was read twice.

**Cause.** The gateway meant to crash, but it panicked in an HTTP handler, where `net/http` recovers. Its queue then held a record that the client never had, so later outcomes went to the wrong keys.

**Fix.** It logs the failure and exits with 1.

**Test.** In `internal/livetest`, `TestApplications/a_gateway_whose_journal_fails_stays_in_step`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Every write to the journal that can put it out of step goes through the one function that exits.
