# LX7. A gateway whose state was copied over answered 202, and damaged that state

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** After `cp -a` of a backup over a running gateway, posts got 202. The gateway then refused its state as damaged.

**Cause.** Only the inode was compared, which `cp` keeps. Bbolt committed with the backup's root and its own list of free pages.

**Fix.** Package `boltfile` remembers the number, the checksum and the size of the last commit, for all that share the file. A transaction that finds others fails with `ErrGone` before it writes, and so do all later ones. The gateway then exits, and a Go client stops.

**Test.** `TestNothingSucceedsOnceTheFileIsCopiedOver`.

**Cost.** None that can be measured.
