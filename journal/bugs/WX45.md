# WX45. After a restore, every `send --resume` exited with 8 for good

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** An `rsync -a` backup had an ended message's directory, and records that had lost their keys. Each resume called it `saved`.

**Cause.** Two ledgers could come from different moments, and a used place counted as a failure that would pass.

**Fix.** A message to many is now [ordinary saved messages](../partners.md#the-second-ledger-goes), in one ledger. The import of an earlier release's directory takes a used place for a recipient that has had its message.

**Test.** `TestPartners/GetWhatTheReleaseHasSaved`.
