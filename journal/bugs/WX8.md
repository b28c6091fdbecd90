# WX8. A later `send` overtook an interrupted message to many

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** After Ctrl-C on a notice to 600, a correction was read before the notice.

**Cause.** Recipients got their place in a stream only in their turn.

**Fix.** A message to many is now [ordinary saved messages](../partners.md#the-second-ledger-goes), each with its place from the start.

**Test.** `TestAMessageToManyIsAnOrdinaryMessageForEach` draws outages, restarts and kills. `TestPartners/GetWhatTheReleaseHasSaved`.
