# WX34. If the reader of `work`'s output goes, the whole queue goes to the dead list

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** Each job ended with SIGPIPE, and `work --drain` exited with 0 once all were dead.

**Cause.** Commands write to `work`'s own output, so it never learnt that the pipe was broken.

**Fix.** After a failure `work` polls both outputs. If either has no reader, it charges no attempt, and exits with 1.

**Test.** `TestAnOutputWhoseReaderHasGoneIsFound`.

**Cost.** None.
