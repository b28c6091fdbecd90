# DK1. If most of a section comes back from snapshots or lies, a drain can end early, or the key can fork

State: open. It is part of what is left of DX1.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Four of seven sign a receipt with a fifth, which is then cut off. They are restored from snapshots taken just before, and with the last two say that the mailbox is empty.

**Cause.** Old disks and hostile members together are taken to be at most a minority.

**No fix is possible** while a section that restarts whole goes on beside even one dead member. Take two runs of a section of 25, in which D is any set of up to four members.
In the first, all lose power at some moment, and all but D start again. In the second, from that same moment, D and 17 − |D| of the rest sign a receipt, while nothing reaches the remainder. Then D is cut off, and the rest are started from their disks of that moment.
Each of the rest has the same disk and gets the same messages in both runs, so it does the same. If the section goes on in the first, it denies the receipt in the second. A hostile member can act as one whose disk is old, so any mix of 13 will do.
To wait for all 25 would break the demand that a section survive a power cut with about 21, and would not be enough: with D empty the two runs are the same for everyone. Only a counter that snapshots cannot roll back tells them apart, and volunteers' machines have none.

**Test.** `TestAMajorityOfFreshSnapshotsGivesNoWrongAnswer`, which is expected to fail.

**Known issue.** If over half of a section are hostile or are restored at once from snapshots, and no honest member that they hear has dealt with them since those were taken, a drain can end without mail that has a receipt, and the key can fork. No fix is possible, since that looks just like a power cut.
