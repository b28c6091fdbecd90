# HG12. Removing a lost device did not free the mailbox

State: fixed.

**Found by.** An independent check of a recorded run, on real processes.

**How it showed.** The remaining Go reader ran on, and the mail that had waited for the lost device stayed until that reader was restarted.

**Cause.** Acknowledgements under the old list drop nothing, and a reader repeats them when it is served that mail again. But an only device names its acknowledged streams as `seen`, and so is not.

**Fix.** When a shared list changes, the reading leaves its acknowledged streams out of `seen`. TypeScript always does.

**Test.** `TestChangesOfTheDevices/RemovedBesideARunningReader`.

**Cost.** None.
