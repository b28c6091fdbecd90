# LO76. A gateway restored from a backup of its running state lost confirmations

State: fixed.

**Found by.** An independent test that backed up a running gateway, on real processes, in 2 of 2 runs.

**How it showed.** The backup copied `confirmations/client.db`, a worker acknowledged a letter, and the backup copied `journal.db`. After the restore the letter did not come again, and its sender got 204 for its confirmation for good.
A slow copy of that `client.db` was also torn in 8 of 9 runs, and the gateway then did not start.

**Cause.** [LO6](LO6.md)'s fix moved only the main client's records to the journal's file. The client that sends confirmations kept a file of its own.

**Fix.** That client keeps its records in the journal's file too, in a bucket of its own. Its former file is copied there once, and is not read again.

**Test.** `TestAnyBackupHasTheConfirmationsOfItsJournal` and `TestConfirmationsInAFileOfTheirOwnMoveToTheJournal`.

**Cost.** The journal has format 7, and the Go client has `Config.Slot`: a name in its place made an idle client too large. Confirmations no longer commit side by side with the journal; that was not measured. A backup from before the upgrade can still lack a confirmation.

**What is left.** Before the fix, 2 of 23,760 letters ended unconfirmed in a run with 14 restores, for a cause that was not isolated. With the fix none of 13,540 did.
