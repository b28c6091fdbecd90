# SF1. The simulator blames an answer for a link that its asker gained from a backup

State: fixed.

**Found by.** A campaign of the simulator, at seed 900111 with `--turmoil`.

**How it showed.** "n2 answered n9 with the link from 00/8, which it had when it asked", at 20.5 s.

**Cause.** The node had learned the link, was backed up, and was then wiped. It asked without the link, and was given the backup before the answer left. The check of P5 looks at the disk as it is at the answer, and at when the link was last written. Both said that the node had had the link all along. The answer was right.

**Fix.** The links that a node gains with another disk count as learned at that moment. Links that both disks have keep their times. The check also remembers when a replaced disk had a link, since it first missed an asker that had the link, and was then both wiped and restored.

**Test.** `TestTheCheckOfNewLinksGoesByTheDiskThatAsked`. Its other two cases show that the check still fails an answer if the disk that asked had the link.

**Cost.** None.
