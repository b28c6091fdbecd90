# DK5. A node whose disk gives it no room for long enough serves no reader until there is some

State: open. It is what is left of RM4.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** In a test of the store, where something else takes all that is freed. After some 2,000 syncs the log's own room has gone.

**Cause.** What a node promises must be on its disk first, and whatever it has set aside comes to an end. A start needs room for a table too.

**No fix is possible** for a disk that takes no more: the node could only promise what it has not saved.

**Test.** `TestAStoreGoesOnForGoodWithoutAnyRoom`, which is expected to fail.

**Known issue.** If something else keeps taking all the room that is freed on a node's disk, or a handover brings more than the disk holds, the node uses up what it has set aside and then waits for room, as if it were paused; a file system that reports a full disk only at a sync still stops it. Nothing is lost, but if that befalls over a third of a section, its mail cannot be read meanwhile.

**That argument has a gap.** It covers acknowledgements and votes, but a reader of mail that is already on the disk needs no new promise. A node that waits could serve such mail, at least to a salvage. Its one state machine would have to go on while a write waits, and that has not been built.
