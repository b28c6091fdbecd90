# LO25. A salvage hands out a half-fetched file as empty, so a program that skips known IDs loses it

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** A gateway with `--salvage` had the start of a file when its section lost its quorum. Its webhook got the file's ID with no bytes, marked incomplete, though the survivor had every part. When the whole file came later, the program skipped that ID, as the manual advises, and the network dropped the file.

**Cause.** A salvage goes on from what the section has served, but each kind of proof has its own unfinished files, so the salvage's never saw the first part. Both clients had that split.

**Fix.** A salvaged part that goes on from the section's unfinished file starts from that file's parts. The section's file stays, for when the section serves again.
To salvage from the file's first part instead would fetch it twice, and would race with a drain that is still yielding parts.

**Test.** `TestASalvageFinishesAFileThatTheSectionHasBegun` and `reader.test.ts`, each after every number of parts. The case on real processes passes.

**Cost.** TypeScript copies those parts in its store. Go shares them.
