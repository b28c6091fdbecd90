# HG16. One disk error at a node's start keeps it down under the shipped unit

State: open.

**Found by.** An independent test of disk faults, on real processes, in 3 of 3 runs.

**How it showed.** One EIO at a sync of `store/` gave a panic, and one at a read of `endpoint.toml` gave "bad usage". Both exit with 2, though the next start works.

**Cause.** This is from reading the code. Pebble panics if the sync of a directory fails. `settings.load` calls every error of reading bad usage.

**Fix.** None has been tried. One idea: exit with 1 in both cases.

**Test.** `TestOpenBugs/HG16` is expected to fail. `make open-bugs ONLY=HG16` runs [its script](../../internal/livetest/openbugs/scripts/hg16.py).
