# HG65. A gateway whose key log was full can refuse keys for a while after the deletions

State: open.

**Found by.** Restoring a test's former demand, for [KN15](KN15.md).

**How it showed.** A caller had deleted all its keys, each with a 204. Its next POST got 429, and was told to delete keys, in 1 of 2 runs on real nodes. Nothing is lost, and a later POST succeeds.

**Cause.** By reading: a full log's deletions are answered before they are written. Room comes only once the log has been cleaned, and its refused letters have been taken. A POST does not wait for that.

**Fix.** None has been tried. A POST could wait while a cleaning is due.

**Test.** `TestAFullLogHasRoomAsSoonAsItsKeysAreDeleted` is expected to fail. `TestApplications/a_gateway_outgrows_its_mailbox` demands room within a minute.
