# WX31. After a section's restore, read mail stayed listed as waiting, and every drain reported the rollback anew

State: fixed.

**Found by.** An independent test of a record of requests.

**How it showed.** The section had only the start of a stream that had been read further. Twelve drains, each a new process, left it there.

**Cause.** A new Go client had yet to check its list of devices, so it only repeated its cursor's position, which members refuse as a gap. The drain ended before the run was served again.

**Fix.** For a run that ends before its cursor, the reader waits for that check, and then acknowledges the run's own position. TypeScript queued that acknowledgement already.

**Test.** `TestADrainDropsReadMailThatARestoreHasBroughtBack`.

**Cost.** None without a rollback.
