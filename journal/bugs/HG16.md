# HG16. One disk error at a node's start kept it down under the shipped unit

State: fixed.

**Found by.** An independent test of disk faults, on real processes, in 3 of 3 runs.

**How it showed.** One EIO at a sync of `store/` gave a panic, and one at a read of `endpoint.toml` gave "bad usage". Both exit with 2, though the next start works.

**Cause.** Pebble panics if the sync of a directory fails. `settings.load` calls every error of reading bad usage.

**Fix.** A failed sync of a directory is the store's failure, at a start or later. A settings file or certificate that cannot be read gives 1. Any other panic is now [a crash](HG15.md), which is restarted.

**Test.** `TestOneErrorAtTheStartCostsOnlyThatStart` fails each of the store's calls in turn. `TestOpenBugs/HG16` has real processes.

**Cost.** The unit keeps restarting a node whose certificate is missing.
