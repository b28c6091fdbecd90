# LO74. A rollback of its key log can make a gateway send a key twice

State: open.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** A gateway had given 200 for three keys. Its section was then restored from older backups, and rescued. The gateway ran on, and later lost its state. The three keys then gave 404, and a repeated POST delivered each again.

**Cause.** The rollback lost pages of the log. The gateway still had them in memory, and nothing wrote them back.

**Fix.** In part. When one of the log's clients reports a rollback, the gateway writes what the log has lost again ([KL6](KL6.md)). A first version read the log between steps, which waited 30 s for the lost letters, so restoring now comes before any reading to clean.

A writer notices at its next page, if its own stream has lost some. So keys stay out of the log if the gateway stops before it has noticed and written all, or if only an earlier run or another copy wrote the lost pages.
The journal still knows them, and a call about a delivered key puts that one back. Writing back the whole journal at each start was not built: the journal does not say which log a key was in, so that would fill a new `--key-log` with the keys of the old.

**Test.** `TestALogThatIsRolledBackIsWrittenAgain`. The case above was run again on real processes, but takes five minutes and is not in CI. `TestARollbackThatNoWriterHasNoticedFreesOnlyTheKeysOfTheLostPages` shows the limit.

**Cost.** A reading of the log.

**Since then.** Each start writes back all that the journal has ([WX22](WX22.md)). What is left is a gateway that neither writes nor restarts between the rollback and the loss of its state. Refusing unknown keys after a `RestoredError` was not built: that error ends after two hours, and would stop a new gateway meanwhile.
