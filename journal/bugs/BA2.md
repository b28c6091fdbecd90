# BA2. `send` exits with 1 for a message that was delivered, if it cannot keep the receipt

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** The disk failed after the message had left. The recipient had it, and the exit code told a script to send it again.

**Cause.** The fix of [CL17](CL17.md) ended the process on the spot, without asking what was saved.

**Fix.** `Config.Ended` returns an error, on which the client stops before it forgets the message. The command then ends as at any other failure, here with 3. If a commit of `--lines` fails half-way, it now says which lines are in doubt.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/send_does_not_fail_a_message_whose_receipt_it_cannot_keep`.

**Cost.** The type of `Config.Ended` changed.

**Attacked.** Only read, and no attack was run. Once `Ended` has failed, nothing more reaches the disk, so the message is not forgotten.
