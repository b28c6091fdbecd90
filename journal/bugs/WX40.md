# WX40. A kill between a job's confirmation and its end leaves it both confirmed and dead

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** A gateway that was killed during jobs' last attempts had confirmed some that it then buried.

**Cause.** The confirmation was saved before the job's end, and the attempt counted as failed at the next start.

**Fix.** A job's success is saved first, as a state of its own. The queue then calls `WorkConfig.Confirm`, again after a crash, and ends the job. `work` and the gateway use that. A worker that confirms by itself, as TypeScript's do, has not finished its job by then.

**Test.** `TestAConfirmedJobNeverDies`, and `TestAQueueKeepsItsRulesThroughRandomHistories`.

**Cost.** One more sync for each job that asks for a confirmation.
