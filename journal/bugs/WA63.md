# WA63. `leave` succeeds without a handover if the directory is from before the node joined

State: open.

**Found by.** [A comparison of the documents](../contradictions.md). [KN9](KN9.md) had called it a limit.

**How it showed.** In a test of a few nodes, a member started with an empty store and the mark `never-seated`, and was told to leave. It said that it had left, and its section still listed it. Without the mark it did not say so. It was not run on real processes.

**Cause.** The mark spares a new node [the search for a lost seat](CH3.md). A backup from before the first join brings the mark back.

**Fix.** None has been built. To drop the mark would cure it, but then a node that has never joined could not leave while any section is out of reach, as in [KN14](KN14.md). `TestANewNodeThatIsToldToLeaveGoes` and `leave.txtar` demand that it can, and the two directories hold the same bytes. Such a directory has no mail to hand over.

**Test.** `TestADirectoryFromBeforeJoiningLeavesNoSeatBehind` is expected to fail.
