# WA18. A sender that was many revisions behind wrote an invalid receipt file

State: fixed.

**Found by.** An independent test of trust.

**How it showed.** After 70 renewals, `send --receipt` exited with 0, and `verify` with 5.

**Cause.** Stamping replaced the file's revisions by the client's own, of which it had had only a page for each answer.

**Fix.** The client takes the file's revisions first.

**Test.** `TestAReceiptFileKeepsAllItsRevisions`, in `client`.

**Cost.** None.
