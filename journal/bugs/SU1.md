# SU1. A node whose store was deleted goes on signing receipts

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** The stores of four running nodes were deleted. For 35 s they stayed ready, and then gave receipts for 100 messages. After a restart none could be read.

**Cause.** A file that has lost its name still takes writes and syncs. The log is overwritten in place, so nothing opened a name for minutes.

**Fix.** After each sync, and before a promise that needs none, the store looks at its directory. If that has changed, it checks that the log is still the same two files, and that every table and manifest is there. Otherwise the node exits with 1. An idle node looks every 10 s. A copy that overwrites the files in place, and keeps their inodes, is not seen until the next start.

**Test.** `TestNothingIsSyncedOnceTheFilesAreGone`, `TestNothingIsPromisedAgainOnceTheStoreIsDeleted`.

**Cost.** One `stat` for each sync (`BenchmarkCheck`), and a listing after each flush or compaction.
