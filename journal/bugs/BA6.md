# BA6. `recv` and `send` ignore SIGTERM while nobody reads their output

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Both still ran a minute after the signal, and kept their directory locked. `recv --timeout` did not end it either.

**Cause.** They catch the signal, and were blocked in a write to a full pipe.

**Fix.** They give such a write up a second after the signal or the timeout. The letter is not acknowledged.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/a_full_pipe_does_not_keep_a_command_from_ending`.

**Cost.** A goroutine for each line of output.

**Attacked.** A full pipe for standard error got round it: see [BH5](BH5.md).
