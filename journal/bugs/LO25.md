# LO25. A salvage hands out a half-fetched file as empty, so a program that skips known IDs loses it

State: open.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** A gateway with `--salvage` had the start of a file when its section lost its quorum. Its webhook got the file's ID with no bytes, marked incomplete, though the survivor had every part. When the whole file came later, the program skipped that ID, as the manual advises, and the network dropped the file.

**Cause.** This is from reading the code. The salvage goes on from what the section has served, but `Client.assembler` has one assembler for each kind of proof, so the salvage's never sees the first part. TypeScript has the same split.

**Fix.** None has been tried. One idea: start the salvage's file from a copy of the section's unfinished one.

**Test.** `TestOpenBugs/LO25` is expected to fail. `make open-bugs ONLY=LO25` runs [its script](../../internal/livetest/openbugs/scripts/lo25.py).
