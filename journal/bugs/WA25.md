# WA25. Healthy members say that they are not ready for a minute after full ones restart with room

State: open.

**Found by.** An independent test of disk faults, on real processes, in 4 of 4 runs.

**How it showed.** Two of four disks filled. Their nodes were stopped, given room and started. The other two answered 503 for about a minute, though mail flowed.

**Cause.** This is from reading the code. `Closing.Tick` announces the end of a shortage only if the same process announced its start.

**Fix.** None has been tried. One idea: announce it after each start too, or forget a member's word when its connection is replaced.

**Test.** `TestOpenBugs/WA25` is expected to fail. `make open-bugs ONLY=WA25` runs [its script](../../internal/livetest/openbugs/scripts/wa25.py).
