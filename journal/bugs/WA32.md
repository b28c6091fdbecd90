# WA32. `send --accepted --json` gave a file the ID zero

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** `await` took that ID, and never saw the reply.

**Cause.** A file's ID is that of its last part, and the command printed the position that a file lacks.

**Fix.** It takes a file's ID from its receipt, for which it had waited anyway.

**Test.** `TestWhatCommandsWrite/an_accepted_file_has_its_ID`, in `internal/livetest`.

**Cost.** None.
