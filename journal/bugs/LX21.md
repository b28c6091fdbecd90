# LX21. One receipt whose stream was forgotten blocked all renewals, and its export timed out

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** Friday's receipt was 78 hours old. Three sends left Monday's without a stamp, and `sent --receipt` wrote no file for Friday's.

**Cause.** Members answer for a forgotten stream only after 20 s, which held up the whole batch.

**Fix.** See [LX20](LX20.md). A receipt that is over two days old comes last, and has one try. It leaves the queue only if other mail has just had a receipt. Its export writes the file without a stamp after 15 s.

**Test.** `TestABriefRunRenewsWhatCanBeRenewed`.
