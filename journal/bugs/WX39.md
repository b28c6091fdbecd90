# WX39. After a loss of state, a dead job without a group runs again

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** A job that exit code 65 had given up ran again, was confirmed, and stayed on the list.

**Cause.** The list was consulted only for jobs with a limit on attempts, though a worker can give up any job.

**Fix.** It is consulted for every job that can die, in Go and TypeScript.

**Test.** `TestADeadJobWithoutAGroupStaysDeadToo`, and TypeScript's "a job without a group stays dead".

**Cost.** Every queue's first job waits for one reading of the list, for at most 5 s.
