# HG24. After one anchor's loss, `network stamps` exited with 7 for good

State: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** One of four anchors was replaced. Another lost `store/` during the overlap, or the old one died before the draft was published. `network stamps` then said "has yet to copy 1 log" for ever.

**Cause.** The wiped anchor closed its refilled log again, with another head. The others kept one closed log for each anchor and change, so they dropped the second, which the command demanded of them. The dead anchor is a case of [HG25](HG25.md).

**Fix.** A closed log is named by its head too, so the second is kept and copied. Refusing to close again would have been simpler, but an anchor that comes back with an old disk closes before it has recovered. It now closes again once it has. An anchor may close eight times for one change, which bounds what a hostile one can have copied. From then on the command does not demand that anchor's closed logs one by one.

**Test.** `TestALogThatIsClosedAgainIsCopied` and `TestStampsThatAMirrorReturnsLateAreSealedToo`, in `internal/protocol/stamp`.

**Cost.** Each such loss adds a copy of one log to the archive.
