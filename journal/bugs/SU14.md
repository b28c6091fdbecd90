# SU14. An idle `send --lines` holds up every other `send` of its identity

State: fixed.

**Found by.** Reading which commands hold a lock while they wait.

**How it showed.** Beside `tail -f | lanternet send bob --lines`, another `send` waited for its timeout, and failed.

**Cause.** The command held the client's state until its input ended.

**Fix.** A command that waits for the state holds a shared lock on the file `waiters`. When `send --lines` has no line ready and sees that, it finishes its messages and closes the client. It opens that again for its next line. Closing after every pause would have cost each line a new connection. A `send` that waits for its own receipt, or reads `--file` from a pipe, still holds the state.

**Test.** `TestWhatCommandsWrite/an_idle_send_holds_up_no_other`.

**Cost.** An idle `send --lines` looks at that file ten times a second.
