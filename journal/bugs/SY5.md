# SY5. A file to 10,000 recipients takes over a gigabyte of memory

State: open.

**Found by.** An independent test of messages to many, on real processes.

**How it showed.** 100 kB to 10,000 took 3,014 MB, where 16816792 takes 134. Importing that release's unfinished message took as much. Nothing was lost.

**Cause.** It came with the fix of [LX9](LX9.md), which saves every recipient's first part in one commit.

**Fix.** In part: it now takes 1,373 MB. The rest needs first parts that are made again from the shared copy, and not stored.

**Test.** None yet.
