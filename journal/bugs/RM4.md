# RM4. Whatever has filled a node's disk can take its reserve too, and the node then serves no reader

State: fixed. What is left is DK5.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** In a test of the store, where something else takes each piece of the reserve as soon as it is freed. The first write then had no room.

**Cause.** A reader's mail is attested, and its acknowledgements are kept, only after a sync. The log took its room as it grew, and a reserve has to be freed before it can be used.

**Fix.** Each of the log's two files has 8 MiB set aside in it, which is twice what it normally needs. The log writes there without freeing anything, for at least a thousand small syncs.

**Test.** `TestAStoreGoesOnWhileSomethingElseTakesAllThatIsFreed`.

**Cost.** 8 MiB more on the disk of a node that has run for a while, and 16 on a new one's.

**Attacked.** On a real tmpfs with no byte free, a store took 1,028 syncs, and came back right from five copies taken as a crash would leave them. On a file system that cannot set room aside it opens and replays as before, but has no such room. Nor has it on macOS, for which it still builds.
