# RY4. Each restart buries a dying job again, so it returns to the dead list after its retry

State: fixed.

**Found by.** An independent test of the fixes to the work queue.

**How it showed.** `work` was restarted while the dead list was full. Jobs that had waited for room were retried and finished, were then on the list again, and ran twice.

**Cause.** The client goes on sending a saved copy after a restart, and each new queue sent another. A retry removes only the copies that have arrived.

**Fix.** A burial waits for the pending copy with the job's ID and count of deaths, if there is one, in Go and TypeScript. It sends another only if that one fails or is cut.

**Test.** `TestAJobThatWaitsForTheDeadListThroughRestartsGetsThereOnce`, and "a restart sends no second copy of a dying job" in TypeScript.

**Cost.** One pass over the pending letters at a queue's first burial. Copies that an earlier build has piled up still arrive.
