# HG65. A gateway whose key log was full could refuse keys for a while after the deletions

State: fixed.

**Found by.** Restoring a test's former demand, for [KN15](KN15.md).

**How it showed.** A caller had deleted all its keys, each with a 204. Its next POST got 429, and was told to delete keys, in 1 of 2 runs on real nodes. Nothing is lost, and a later POST succeeds.

**Cause.** A full log's deletions are answered before they are written. Room comes only once the log has been cleaned, and its refused letters have been taken. A POST did not wait for that.

**Fix.** A POST to a full log waits while that log is being cleaned, and for up to 15 s after the last step, in which the writers offer their refused letters again. No timer could go for this one: only a letter that is taken shows room, and the section may have none.

**Cost.** If a cleaning has not made enough room, the 429 comes that much later, whatever the `wait`.

**Test.** `TestAFullLogHasRoomAsSoonAsItsKeysAreDeleted` asked whether the log is full, and now asks what a POST is told, for ten seconds on end. `TestApplications/a_gateway_outgrows_its_mailbox` demands a 200 for the first POST.
