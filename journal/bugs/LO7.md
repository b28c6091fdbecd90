# LO7. A restored Go sender gave up a file that it could finish

State: fixed.

**Found by.** An independent test of the public interfaces, on real processes.

**How it showed.** A backup was taken at about part 6 of 250, and the disk was lost at about part 76. The restored `send --resume` said that the file "may have arrived", and a restored gateway answered 410. It never arrived. Three times in three.

**Cause.** A recount proved all queued parts delivered, and the stream was then abandoned because its queue was empty. Both clients also needed a recount for each burst, and members give none from over 256 messages back. A file has up to 2,098 parts.

**Fix.** The stream knows which numbers are a file's, and stays while some are unsigned. A part that is not the last needs no recount: any later receipt passes it. A letter in front of the file that cannot be recounted ends alone. TypeScript does the same. See [the rule for saved files](../saved-files.md).

**Test.** `TestABackupFinishesAFileHoweverFarTheOriginalHasGone` and `TestWhatIsSavedArrivesWhateverBefallsACommit`, in `client`. `TestTwoCopiesOfASenderFinishOneFile` no longer tolerates a conflict. For TypeScript, the two tests "a backup gets the receipt", in `clients/typescript/test/saved.test.ts`.

**Cost.** The restored sender uploads the parts again that the original had sent since the backup.
