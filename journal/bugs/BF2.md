# BF2. A liar keeps members with old disks from serving until they are evicted

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Two of seven come back with old disks, and one other says under each key that it has decided on a successor. The two asked for four new keys, served under none, named nobody, and were evicted after ten minutes. A hostile third could do the same to one old disk.

**Cause.** A member that had forgotten learned that a key was the newest only from the others' word.

**Fix.** It puts a value of this run into its `Ready`. A decided proposal that holds that value was made after it came back, whatever anyone says.

**Test.** `TestLiarsCannotKeepOldDisksFromServingUnderANewKey`, and `TestAnOldDiskTakesNoKeyForNewThatWasDecidedBeforeItCameBack`.

**Cost.** 32 bytes in such a member's `Ready`.
