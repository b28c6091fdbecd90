# LX9. After a restore, `send --resume` gave up a large file that the lost machine had partly sent

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** The backup was from before the recipient's turn, and over 256 parts had arrived. The file ended as `unknown`.

**Cause.** A first part that `QueueAt` signed could move, and so needed a recount, which reaches back only 256 parts.

**Fix.** A file with a fixed place cannot move, and is passed like a restored one. A message to many is now [ordinary saved messages](../partners.md#the-second-ledger-goes), so only one that release 16816792 has saved needs that.

**Cost.** `Records.Withdraw` refuses a file of `QueueAt`, since a copy may have sent it.

**Test.** `TestABackupFromBeforeQueueAtFinishesALargeFile`.
