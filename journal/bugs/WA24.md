# WA24. Printed commands dropped their flags

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** After `send --identities DIR` had exited with 8, the printed `--resume` made a new identity, sent nothing, and exited with 0.

**Cause.** Each hint was written by hand.

**Fix.** `home.commandLine` repeats `--identities`, `--network`, `--via` and `--node`, and quotes each word for the shell. `--resume` and `await` make no identity. An independent test of the fix found that the warning about earlier mail named this run's receipt file, and it now names none.

**Test.** `TestWhatCommandsWrite/the_printed_commands_work`, in `internal/livetest`.

**Cost.** None.
