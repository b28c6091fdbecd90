# CU1. A member that caught up during a Read said "caught up" without the mail that it had just copied

State: fixed.

**Found by.** `tools/outsider` with `forget:9:old:kill:10`, on overloaded cores.

**How it showed.** Two members with old disks said `caughtUp` without three messages that they had signed for. Neither named a key as `serving`, so no drain counted them, and no mail was lost.

**Cause.** After ten seconds without a quorum, a restarted member serves what it holds, and ends each such call as unavailable. It looked at its standing only at the call's end. If it had caught up by then, it answered from a listing that it had made before, and took the mail that it had copied since for new mail.

**Fix.** A call that began before the member had caught up always ends as unavailable.

**Test.** `TestAReadFromBeforeAMemberHadCaughtUpNeverSaysThatThereIsNoMoreMail`.

**Cost.** Such a reader calls again, as a drain already had to.
