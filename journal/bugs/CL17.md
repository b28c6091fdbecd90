# CL17. `send --receipt` loses the receipt if it cannot write the file

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** The message was delivered, the exit code was 1, and no command gave the receipt. A timeout, a kill or absent anchors did the same.

**Cause.** The client forgets a message once it is delivered, and the receipt was only in memory.

**Fix.** Before the message is signed, the command notes beside the client's state that its receipt is wanted. Whichever `send` gets that receipt saves it there before the client forgets it. `send --resume --receipt FILE` writes the oldest. Until the file is written the exit code is 3, which says not to send again.

**Test.** In `internal/livetest`, `TestApplications/a_receipt_outlasts_a_failure_to_write_it` and `a_receipt_outlasts_a_timeout`.

**Cost.** Two more synced files for each `--receipt`. The content stays in the identity's directory, not encrypted, until it is delivered.

**Attacked.** Two messages with the same content ([BA3](BA3.md)) and a note that cannot be read ([BA2](BA2.md)) broke it.
