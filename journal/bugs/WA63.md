# WA63. `leave` succeeds without a handover if the directory is from before the node joined

State: fixed.

**Found by.** [A comparison of the documents](../contradictions.md). [KN9](KN9.md) had called it a limit.

**How it showed.** In a test of a few nodes, a member started with an empty store and the mark `never-seated`, and was told to leave. It said that it had left, and its section still listed it. Without the mark it did not say so. On real processes, a node was restored to such a directory while its section was paused, and `leave` exited with 0 though the section kept five members. With the fix it exited with 7, and with 0 once the section ran again and had four.

**Cause.** The mark spares a new node [the search for a lost seat](CH3.md). A backup from before the first join brings the mark back.

**Fix.** The mark is gone. Such a directory and a new node's hold the same bytes, so both now search for a seat before they say that they have left. A mark in an existing directory is ignored.

**Test.** `TestADirectoryFromBeforeJoiningLeavesNoSeatBehind`, for every member of two sections, and `leave.txtar`, which fails with the mark.
Two tests demanded the wrong answer: that a new directory which reaches nobody leaves at once. `leave.txtar` now demands that it waits and says why, and `TestANewNodeThatIsToldToLeaveGoes` that it leaves within 5 s if the network answers.

**Cost.** A node that has never joined, or has joined within a key's lifetime, cannot finish leaving while any section is out of reach, as in [KN14](KN14.md). That held already after its first restart as a member. SIGTERM still stops it.

**What remains.** A sole anchor that is no founder, has only its keys and is told to leave at once had not left after three minutes, in a test of a few nodes. It says that it waits for a section. It did the same before, unless it had the mark.
