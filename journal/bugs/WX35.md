# WX35. A job that crashes the queue takes good jobs to the dead list with it

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** With four workers, each of ten starts lent the same four jobs, and all four died.

**Cause.** A crash counts against every job that is out, and none was ever tried alone.

**Fix.** A job that has used half of its attempts, the latest in a crash, runs alone, in Go and TypeScript. So only the cause goes on being charged. To do so after one crash would run a thousand leases one by one after each kill.

**Test.** `TestAQueueKeepsItsRulesThroughRandomHistories`, and TypeScript's "the jobs that a crash has cut short make their last attempts alone".

**Cost.** Other jobs wait while such a job runs. A good job can still lose half of its attempts to another's crashes. With one attempt it dies, since it may not be lent again.
