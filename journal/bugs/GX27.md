# GX27. A node with a stalled disk answered no `status` once it had had a megabyte of mail

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** One member's file system was frozen, and a file of 2 MB was sent. `status` said that no node answers, and `/livez` gave 503, though the node went on after the thaw.

**Cause.** With 1 MiB unlogged, a turn's `Commit` syncs, behind the stalled sync. A status needed a turn. [HG50](HG50.md)'s test sent ten bytes.

**Fix.** The driver times its own waits for the disk. After 2 s of one, a call for the status is answered without a turn, and says only that the disk has stalled. `checkpoint` takes such a node for silent, and `/metrics` fails with the reason, since counters of zero would look like a restart.

**Test.** `TestANodeWhoseTurnsWaitForTheDiskSaysSo`.

**Cost.** Two readings of the clock in each turn.
