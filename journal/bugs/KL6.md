# KL6. After a rollback a gateway filled its key log, and then sent keys twice

State: fixed.

**Found by.** An independent stress test, on real processes with mailboxes of 2 MiB.

**How it showed.** A log with room for 6,800 keys held 6,300, and a restore lost the last 100. The gateway then answered 429. Once its state was lost, 49 to 79 of those keys were sent again.
In another run a restore brought back 209 pages that had been cleaned. The log was then full at 1,401 keys, until a restart.

**Cause.** The gateway did not know what the mailbox held after a rollback. [LO74](LO74.md)'s fix wrote everything again, in no order, and stopped when the log was full. The old reader never yielded the pages that had returned, so nothing dropped them.

**Fix.** A new reader surveys the mailbox. The gateway writes only what the survey lacks, even if the log is full, and then drops the letters that nothing needs. The survey ends after a quiet second if a quorum lists no more letters, since a restored section is slow to call a drain complete.

| Also considered | |
|---|---|
| Write everything, the newest first | It saves the lost keys, and still fills the log. |
| Clean the whole log, the oldest first | It needs no room, but saves the lost keys last. |
| Trust the numbers in the client's report | They name one stream, and not the pages that have returned. |

**Test.** `TestARollbackCostsTheLogNeitherKeysNorRoom`, `TestLostKeysAreWrittenAgainBeforeADrainIsComplete`.

**Cost.** A rollback costs a reading of the log and a second, for which new keys wait, and one more client.
