# WY7. A node that is started on a stalled disk fails `/livez`

State: open.

**Found by.** An independent test of [GX27](GX27.md)'s fix, on real processes, in 2 of 2 runs.

**How it showed.** A member was started while its file system was frozen. `/livez` timed out, and `status` advised starting a node. It became ready after the thaw.

**Cause.** By reading, `node.Run` writes the network file and the reserve before it serves, and times no wait of `store.Open` but that for room.

**Fix.** Not tried: serve before the first write, and time the start's work on the disk. A long migration must not be called a stall.

**Test.** None yet.
