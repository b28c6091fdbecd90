# LO56. An anchor that was restored with an old network file never refilled its log

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** Three anchors lost their disks in turn, and each started from the file with which it had joined. When they were replaced, a stamped receipt got exit 9 for good.

**Cause.** Recovery began only at the start, and only if that file named the node among several anchors.

**Fix.** Recovery also begins at each revision, from every anchor that has not been read since the start. It goes back no further than the node's appointment.

**Test.** `TestAnAnchorThatStartsFromAnOldFileRecoversItsLog`, in `internal/protocol/stamp`.

**Cost.** A new anchor copies the others' stamps from a day before the draft that names it.
