# WX10. `sent` denied a saved message to many

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** After Ctrl-C it found no record for most of 600 recipients, whose message later arrived.

**Cause.** A recipient got a record only in its turn.

**Fix.** A message to many is now [ordinary saved messages](../partners.md#the-second-ledger-goes), whose records are saved in the same commit.

**Test.** `TestAMessageToManyIsAnOrdinaryMessageForEach`, `TestPartners/GetWhatTheReleaseHasSaved`.
