# WA25. Healthy members said that they were not ready for a minute after full ones restarted with room

State: fixed.

**Found by.** An independent test of disk faults, on real processes, in 4 of 4 runs.

**How it showed.** Two of four disks filled. Their nodes were stopped, given room and started. The other two answered 503 for about a minute, though mail flowed.

**Cause.** `Closing.Tick` announces the end of a shortage only if the same process announced its start.

**Fix.** A restarted member asks the others for their states. They then forget what it had said of its room before that start.

**Test.** `TestARestartEndsOnlyTheRefusalsFromBeforeIt` and `TestOpenBugs/WA25`.

**Cost.** None. If the one frame that ends a running member's refusal is lost, the old word still stands for a minute.

**Tries that failed.** Repeating the end for a minute after each refusal and each start. Idle nodes then sent more frames than their test allows.
