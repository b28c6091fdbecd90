# LX18. `send --resume` replaced a later message's receipt files

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** January's message was unfinished, its receipts were archived, and February's took their names. A resume wrote January's over those.

**Cause.** Each resume wrote every delivered recipient's file again, whatever was there.

**Fix.** A record's key names its file only until that is written. A new message moves an owed file of an earlier one aside, to `NAME.json.SERIAL.json`, and so does any other file that is in the way. `--receipt` and `--receipts` share that claim: an independent test of the first fix found that each ignored the other's files.

**Test.** `TestPartners/KeepEachMonthsReceipts`.
