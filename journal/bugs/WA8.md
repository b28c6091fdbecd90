# WA8. Overlapping flushes reported a rollback in a healthy section

State: fixed.

**Found by.** An independent check of a recorded run against every promise.

**How it showed.** A gateway whose letters were acknowledged concurrently logged up to 159 rollbacks in 45 s. Nothing was lost.

**Cause.** A letter can be served before a quorum has it, so a flush may hear that a quorum lacks it. A second flush then succeeded, and raised how far the stream was confirmed. The first held its old answers against that new figure. TypeScript did the same.

**Fix.** A flush judges by what was confirmed when it asked.

**Test.** `TestOverlappingFlushesReportNoRollback`, in `client`.

**Cost.** None.
