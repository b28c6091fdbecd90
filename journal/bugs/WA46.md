# WA46. Acknowledged mail stays in the mailbox while lost mail is coming back

State: fixed.

**Found by.** An independent test of the fixes of rollbacks, on real processes, in 4 of 4 runs.

**How it showed.** A gateway acknowledged seven letters soon after a disk with lost mail had returned. Two were still served to another reader 30 s later.

**Cause.** Only the member that had returned held the last of those letters, so the others could not take the acknowledgement, which covers the earlier ones too. They left that to their next survey in the background, which is a minute or more off.

**Fix.** A member that still lacks an acknowledged letter after two seconds starts a survey, and so copies the acknowledgement. That helps every client, which signing each member's head would not.

**Test.** `TestOpenBugs/WA46`.

**Cost.** A member that is so far behind surveys sooner, at most every 5 s.
