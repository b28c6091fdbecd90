# WX4. `send` left out recipients or files in silence

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** It exited with 0, but used only the last `--to-list` or `--file`, and the first line of a `--to`. It passed over an empty `--to`, and rows such as `#N/A,lnt1…`.

**Cause.** The flag library keeps a repeated flag's last value, and reads a list as one CSV record. Any line that began with `#` was a comment.

**Fix.** `--to-list` may be repeated. The flags of `send` that take one file or one field of the envelope refuse a second value, as does `name --import`. List flags split at line ends, and refuse an empty entry. A line that starts with `#` and no space is refused if it may be a row. The first fix took such a line for a row, and an independent test of it found that partners who were commented out then got the message.

**Test.** `TestARepeatedFlagIsUsedOrRefused`, `TestAListIsRefusedWithEachCause`.
