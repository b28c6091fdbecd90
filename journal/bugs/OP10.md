# OP10. A wiped member gives up its address on the word of a fellow with an old disk

State: open.

**Found by.** A tester who was attacking TT2, on real processes: six of 35 wiped members. It held a section up once. A network with tickets was not run.

**How it showed.** A minority of each section restarted, some with stores from before a split and some with none. One of the latter was admitted to another section, and two fellows with old disks waited for it for the rest of the run.

**Cause.** A node draws a new address as soon as one answer shows it a live key whose census lacks it. A fellow with an old disk gives just that.

**Fix.** None has been tried. It could first have that key confirmed by over a third of its members, as a leaver does since [OP3](OP3.md).

**Test.** `TestAWipedMemberKeepsItsAddressThoughAFellowHasAnOldDisk`, in `internal/core`, is expected to fail.

**Known issue.** In a network without tickets, a member that has lost its `store/` can join another section, if fellows come back with old disks at the same time. Those wait for it until it is called back, a minute or more later. Nothing is lost. No fix has been tried.
