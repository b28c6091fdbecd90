# WX6. `send --lines` delivered half a line of a file that was still being written

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** `send --lines < orders` caught up with an export, delivered `pay 3000 fo`, and exited with 0.

**Cause.** Only a whole message was read through `steadyfile.Reader`.

**Fix.** Lines are too. That reader now looks at the file after each read, so it yields no byte of a file that has changed. `send` exits with 1, and says how many lines are saved.
An independent test of that fix still got half a line from a writer with a buffer, which pauses for over 100 ms. So a last line without a newline is refused if the file is under ten minutes old, and its size is a multiple of 512. A writer that pauses elsewhere still looks finished.

**Cost.** One `fstat` for each read. One in 512 new files that lack their last newline needs `--unterminated`.

**Test.** `TestHalfALineIsNoMessage`.
