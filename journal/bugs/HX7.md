# HX7. A stranger's lapsed jobs fill the dead list, and honest groups then stop

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** A stranger sent files whose deadlines had passed. `work` buried them without running the command that checks senders, and an honest job that died then found no room.

**Cause.** Anyone could put a job on the list with no worker's say.

**Fix.** A lapsed job goes to a second mailbox, unless its sender is allowed. Every call of the list covers both. See [the options](../dead-list-room.md).

**Test.** `TestAStrangersLapsedJobsTakeNoRoomFromOthers`, and TypeScript's "a lapsed job is on the list for Go too".

**Cost.** Each reading of the list asks two mailboxes, which may be in two sections. A stranger can still fill the second, and a group then waits behind its lapsed job until its sender is allowed or the list has room.
