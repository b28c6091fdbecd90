# LO21. `send --file X --receipt X` replaced X

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** It exited with 0, and the sender's copy was gone. A receipt holds no content.

**Cause.** Nothing compared the two.

**Fix.** `send` exits with 2, before it saves anything, if the receipt would replace `--file` or standard input, under any name.

**Test.** `TestWhatCommandsWrite/a_receipt_does_not_replace_its_content`, in `internal/livetest`.

**Cost.** None.
