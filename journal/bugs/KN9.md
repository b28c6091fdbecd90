# KN9. A restored founder of a trial network runs as a network of its own

State: open.

**Found by.** A review of the limits against the second promise. [DS3](DS3.md) had been closed, though `network init --trial` still founds a network with one member.

**How it showed.** One founder was joined by four others. Its whole directory was restored from when it was alone, and it served as the only member.

**Cause.** Nothing in that directory says that the node has ever had fellows. Likewise a directory from before a node joined knows of no seat, so `leave` exits without a handover. That part has no expected failure.

**Fix.** None has been tried. By DS3 the first part can go only with lone founders.

**Test.** `TestAFounderWithAWholeDirectoryFromWhenItWasAloneCatchesUp`, in `internal/protocol/core`, is expected to fail.
