# GX22. A saved message waits until its recipient reads, if a backup of the sender has lifted the message before it

State: open.

**Found by.** An independent test of the message path, on real processes, in 2 of 2 runs.

**How it showed.** `send --lines` saved two lines offline, with a backup between them. Another client of the identity then had a receipt, and the backup lifted the first line. The original's `send --resume` exited with 8 until the recipient had read. Nothing was lost.

**Cause.** A stream has only one lift, so voters refuse the second guess until the destination says that all is read.

**Fix.** To sign such a guess again as raised can misorder two equal lifts, so it needs a model first.

**Test.** None yet.
