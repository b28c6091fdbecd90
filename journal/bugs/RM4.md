# RM4. A node that has used up its reserve serves no reader until there is room

State: open.

**How it showed.** In a test of the store, where something else takes each piece of the reserve as soon as it is freed.

**Cause.** A reader's mail is attested, and its acknowledgements are kept, only after a sync, and a sync needs room.

**Known issue.** If something else keeps taking all the room that is freed on a node's disk, or a handover brings more than the disk holds, the node waits until there is room, as if it were paused; and a file system that reports a full disk only at a sync still stops it. Nothing is lost, but if that befalls over a third of a section, its mail cannot be read meanwhile.

**Test.** `TestAStoreGoesOnWhileSomethingElseTakesAllThatIsFreed`, which is expected to fail.

No fix is possible for a disk that takes no write. One that held its reserve inside the store's own files would last longer, and has not been tried.
