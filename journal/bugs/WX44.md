# WX44. After a failed migration, `sent` denied saved messages

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** The first command of the new build met a full disk. `sent --state pending` then said that there were no such records.

**Cause.** The format rose in one commit and the records came in the next, and `ListRecords` trusted the format.

**Fix.** A mark follows the last missing record, and `ListRecords` fails without it. `sent` then opens a client, as it also does while the release's own notes of receipts are yet to be imported.

**Test.** `TestMissingRecordsAreAddedInSteps`.

**Cost.** One small record in each store.
