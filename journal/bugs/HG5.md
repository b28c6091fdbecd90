# HG5. Disks that mail has filled can stay full after it is read

State: open.

**Found by.** An independent test of disk faults, on real processes, in 5 of 8 runs.

**How it showed.** Files filled four disks of 200 MiB, under the default `disk` setting, and were all acknowledged. Some members still had no room 406 s later. A restart cured it.

**Cause.** This is from reading the code. `Store.Reclaim` waits in a manual compaction, which Pebble starts only if no automatic one is due. The automatic one finds no room, and is picked again. The deletions never reach Pebble.

**Fix.** None has been tried. One idea: spill deletions while a compaction waits, and give that a deadline.

**Test.** `TestOpenBugs/HG5` is expected to fail. `make open-bugs ONLY=HG5` runs [its script](../../internal/livetest/openbugs/scripts/hg5.py).
