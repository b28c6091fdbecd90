# HG8. On a slow line, one batch of acknowledgements is retried for ever

State: open.

**Found by.** An independent test of order and streams, on real processes, in 4 of 4 runs.

**How it showed.** `recv` caught up with 800 streams at 256 kbit/s upstream. It then filled that line for as long as it was watched, and the mailbox did not empty.

**Cause.** This is from reading the code. `inbox.tell` puts all acknowledgements in one call, which is allowed 1 ms for each and needs 7. The same batch then goes to the next member.

**Fix.** None has been tried. One idea: halve the batch, or double its time, after a timeout.

**Test.** `TestOpenBugs/HG8` is expected to fail. `make open-bugs ONLY=HG8` runs [its script](../../internal/livetest/openbugs/scripts/hg8.py).
