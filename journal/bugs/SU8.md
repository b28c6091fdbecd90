# SU8. `send --timeout 0` calls a healthy network down

State: fixed.

**Found by.** A trial of the product as a new user.

**How it showed.** It exited with 6. For `recv`, 0 meant no limit.

**Cause.** Zero was a timeout that had run out.

**Fix.** Every `--timeout` takes 0 for no limit.

**Test.** `TestWhatCommandsWrite/a_timeout_of_zero_is_no_limit`.

**Cost.** None.
