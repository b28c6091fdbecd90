# BA5. `send` dies of a closed pipe without saying what is saved

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** `send --lines | head -1` ended by SIGPIPE, with no exit code of its own and no count of the lines that it had taken.

**Cause.** A write to a closed standard output or error ends a Go program.

**Fix.** `send` ignores that signal. It goes on without its text, and with `--json` it ends as at any other failure.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/send_outlives_a_closed_pipe`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Nothing was found.
