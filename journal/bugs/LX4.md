# LX4. After Ctrl-C, `send --lines` could claim that all lines were saved

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** About one Ctrl-C in twelve ended with the exit code 8, though only a few hundred of 200,000 lines were saved. `--resume` then exited with 0.

**Cause.** The reader of the lines closed its channel when it was interrupted, just as at the input's end.

**Fix.** Only the input's own end closes the channel. An interruption ends a turn with an error, so `send` gives the count.
An independent test of that fix found the same when the signal had first ended a pipe's writer between two lines. So a pipe's end counts only if no signal comes within 100 ms.

**Test.** `TestAnInterruptionIsNotTheEndOfTheLines`, `TestASignalThatEndsTheWriterIsNotTheEndOfTheLines`.
