# LX5. A message that was posted again after a lost disk was dropped after its 202

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** The message waited for room in its recipient's mailbox. After 10 s its key became `unknown`, its content was deleted, and later keys overtook it.

**Cause.** The repeat of a claim ended after 10 s without progress, whatever the reason.

**Fix.** The repeat goes on like any saved message. It ends only with a final error, or behind a gap: both sections have quorums, the mailbox does not refuse it, and neither the log nor the section has a receipt for the message before it.

**Test.** `TestARepeatedClaimOutlastsAnOutage`.

**Cost.** Later posts to that recipient wait behind it, as they would have without the loss.
