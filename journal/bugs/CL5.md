# CL5. `send --lines` says "do not send it again" of lines that it never took

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** With a late receipt, `send --lines` exited with 3 and `--resume` with 0, but 4,098 of 5,000 lines arrived.

**Cause.** The command stops reading when its queue is full, and said nothing of where.

**Fix.** Unless it has taken every line, it exits with 1, or with 4 for a refusal, and says how many are saved.

**Test.** In `internal/livetest`, `TestApplications/send_says_which_lines_it_has_not_taken`.

**Cost.** None.

**Attacked.** With its output closed it died before it could give the count: see [BA5](BA5.md).
