# BH5. `recv` and `send` do not end while nobody reads their errors

State: fixed. It was left by BA6.

**Found by.** Someone who was attacking other fixes.

**How it showed.** With `2>&1` into a full pipe, `recv --timeout 1s` still ran after a minute, and kept its directory locked.

**Cause.** Only writes to standard output were given up. Progress and the last error go to standard error.

**Fix.** After a signal or `recv`'s timeout, each write to standard error has a second too. A command that ends by itself still waits for its last words to be read.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/a_full_pipe_for_its_errors_does_not_either`. It runs `recv` only.

**Cost.** A goroutine for each such write.

**Attacked.** With both outputs in a full pipe, `send` and `recv` ended on SIGTERM. `gateway` did not ([BI9](BI9.md)).
