# GX30. The Go client's migration took quadratic time

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** With 130,000 saved messages the first save after the upgrade waited for 233 s of CPU.

**Cause.** All missing records went into one bbolt transaction, which splits no page until it commits.

**Fix.** `Open` adds them 1,024 at a time. After a kill or a full disk the next `Open` goes on.

**Test.** `TestMissingRecordsAreAddedInSteps`.

**Cost.** That first `Open` waits for the records.
