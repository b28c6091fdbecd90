# GX13. Once 16 removed devices have read a waiting letter, a device's flush waits until the other devices have read it

State: open.

**Found by.** An independent test of devices, on real processes.

**How it showed.** The flush never ended, and the letter never left the mailbox.

**Cause.** Removed devices' cursors stay, and fill the inbox's record. No drop was asked for without the present devices' cursors.

**Fix.** Members keep the crowded-out acknowledgements in memory, and a drop carries them. So the letter leaves once all present devices have read it, and their flushes end.

**What is left.** Until then such a device's acknowledgement is on no disk. A member cannot evict a removed device's cursor, since copies of a record are joined without the lists, and would bring it back.

**Test.** `TestMailLeavesThoughRemovedDevicesFillItsCursors`, which expects the first flush to fail.
