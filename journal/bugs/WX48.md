# WX48. `name --import` and `--to-list` refused most spreadsheets

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** A third column, another order of columns or another header was refused, with a message that did not name the cause, one line in each run.

**Cause.** Lines were split at spaces and commas, whatever the quotes, and one header was known.

**Fix.** The file is read as CSV. A row's identity is found by its content, and its name by the header `name`, or else as the one cell before the identity. Where several cells may be the name, the import is refused. Up to 20 bad lines are named at once, with the rule for names.

**Cost.** A first row such as `acme,unknown` cannot be told from a header. The command says when it takes such a row for one.

**Test.** `TestASpreadsheetIsReadWhole` draws 300 sheets. `TestAListIsRefusedWithEachCause`.
