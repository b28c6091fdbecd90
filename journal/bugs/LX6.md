# LX6. A node went on over a store that had been put back with `rsync -a` or `cp -a`

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** Four such nodes stayed ready and gave receipts. After a kill those messages were gone.

**Cause.** The audit of the files was skipped while the directory had its old mtime, which both programs set back. `cp` also keeps the inodes.

**Fix.** The audit follows the directory's ctime, and is made at each 10 s look too. It demands that no manifest has shrunk. The log's last block is read back before a write if the file has changed since the last one, and at each look that follows a write. The rule is that of [LX7](LX7.md): before a program confirms more, its file must hold what it last wrote.

A copy in place that falls wholly within one write is noticed only by the next look, and only if the backup is from before the last.

**Test.** `TestNothingIsSyncedOnceABackupIsPutBack`.

**Cost.** Two more cached `stat`s for each sync, and two blocks read every 10 s while the node writes.
