# OP10. A wiped member gives up its address on the word of a fellow with an old disk

State: fixed.

**Found by.** A tester who was attacking TT2, on real processes: six of 35 wiped members. It held a section up once. A network with tickets was not run.

**How it showed.** A minority of each section restarted, some with stores from before a split and some with none. One of the latter was admitted to another section, and two fellows with old disks waited for it for the rest of the run.

**Cause.** A node draws a new address as soon as one answer shows it a live key whose census lacks it. A fellow with an old disk gives just that.

**Fix.** A node that has restarted, and has not caught up since, gives up its address only once over a third of the members there have said that the key which lacks it is the present one.

**Test.** `TestAWipedMemberKeepsItsAddressThoughAFellowHasAnOldDisk`.

**Cost.** One round trip before an evicted node joins again. It waits for as long as two thirds of its old section are down.
