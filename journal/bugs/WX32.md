# WX32. After SIGTERM, a job's pipeline goes on beside its next attempt

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** With `sh -c 'cat | job'`, the old job's write came after that of its group's next job.

**Cause.** Only the shell was killed. The next run waits for a lock on the input, which a pipeline's later stages did not hold.

**Fix.** The command has the lock as descriptor 3 too, which all its children inherit. A process group of its own was not chosen: Ctrl-C and a supervisor's kill would miss it, and it could not ask for a password.

**Test.** `TestAStoppedCommandCleansUpAndItsChildrenKeepTheLock`.

**Cost.** A daemon that an interrupted job has started holds up the next run, unless it closes its descriptors.
