# LY2. `stamp` replaced a newer receipt file with the one that it had read

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** While `stamp` went through an archive of 5,000, `send --receipt` wrote a new message's receipt to one of those names. `stamp` put the old one back, and exited with 0.

**Cause.** It read all files at its start, and never again.

**Fix.** It reads each file again just before the rewrite, under a lock on the directory that other writers of receipts share. It leaves another message's receipt, and says so. It keeps a confirmation that has been added.

**Cost.** Windows locks no directory, so a write in the instant between that reading and the rewrite is still lost there.

**Test.** `TestStampKeepsWhatWasWrittenToAFileMeanwhile`.
