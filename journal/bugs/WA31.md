# WA31. `send --lines` exited with 4 after it had delivered lines

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** Two good lines were followed by one that was too long. The guide says that after 4 the input may be sent again, and both were then read twice.

**Cause.** The refusal's code was kept whatever had been saved.

**Fix.** It is 4 only if nothing is saved, and otherwise 1, as for any other input that is taken in part.

**Test.** `TestWhatCommandsWrite/lines_that_were_sent_are_not_called_refused`, in `internal/livetest`.

**Cost.** None.
