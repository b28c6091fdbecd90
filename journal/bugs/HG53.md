# HG53. One damaged record of a receipt failed every later `send`, and nothing named it

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** After the record was cut short, sends failed with 1, 6 or 8 and "unexpected end of JSON input". Their hints led nowhere.

**Cause.** The records were first read when a message had ended, and the error had no path.

**Fix.** `send` reads them before it signs anything, and names the damaged file and the cure.

**Test.** `TestOpenBugs/HG53`.

**Cost.** None.
