# HO7. Four small files from a stranger ended every `recv`

State: fixed.

**Found by.** An independent test of trust.

**How it showed.** `recv` exited with 1 at the same letter each time, and the mail behind it was not read.

**Cause.** A file had three possible names, all of which its sender could work out and take beforehand.

**Fix.** The names go on with a counter.

**Test.** `TestASenderCannotTakeEveryNameOfAFile`, in `cmd/lanternet`.

**Cost.** None.
