# WX9. `send --resume` reported a file that was given up as delivered

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** A later message to that recipient had the number of the file's record, and its outcome was printed for the file.

**Cause.** A file that ends early gives its numbers back, and ended records were matched by number.

**Fix.** Only a pending or delivered record is matched with a message.

**Test.** `TestAFileThatWasGivenUpDoesNotTakeALaterMessagesOutcome`.
