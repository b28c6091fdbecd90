# WA57. A letter that was seconds old was marked as late

State: fixed.

**Found by.** An independent check of a recorded run, on real processes.

**How it showed.** Two clients of one identity wrote their first letters to a running reader, and up to a third were marked.

**Cause.** A rank that is asked for is raised to the clock's rank of an hour ago. Readers took that for the time of sending.

**Fix.** In both clients it is now 5 higher, which no clock gives.

**Test.** `TestOpenBugs/WA57`.

**Cost.** None.
