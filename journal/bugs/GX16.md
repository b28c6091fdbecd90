# GX16. When the dead list fills, each dying job downloads all of it at once

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** With 250 dying jobs and a list of 16 MiB, `work` passed 1,000 MiB within 15 s.

**Cause.** Each refused burial read the whole list, in case its mailbox was only idle.

**Fix.** Burials share one reading, which ends at the first message. The reading at a queue's start keeps no contents.

**Test.** `TestJobsThatFindTheDeadListFullShareOneReading`.

**Cost.** None.
