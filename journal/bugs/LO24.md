# LO24. `await` deleted the answer that `recv` had kept

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** After one `await --confirm`, a second with `--receipt` said for good that none had come. No copy of the signed confirmation was left.

**Cause.** A wait freed the answer's room as soon as it had printed it.

**Fix.** It deletes nothing.

**Test.** `TestWhatCommandsWrite/the_printed_commands_work`, in `internal/livetest`.

**Cost.** Each awaited answer stays in the identity's `answers` directory, as saved files stay in `files`, until its user deletes it.
