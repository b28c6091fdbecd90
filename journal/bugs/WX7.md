# WX7. `send --lines` delivered half a line if the pipe's writer died

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** The writer was killed within `pay 3000`, and the recipient read `pay 30`.

**Cause.** A last line without a newline counted as whole.

**Fix.** On a pipe or a socket, `send --lines` refuses such a line, and says how many are saved. `--unterminated` takes it. A regular file needs no flag. [KN13](KN13.md) has what is left.

**Cost.** `printf 'a\nb' | lanternet send bob --lines` needs the flag.

**Test.** `TestHalfALineIsNoMessage`. Six live tests that fed a pipe so now end their last line.
