# HG3. The order for a section that was cut off loses its signatures at each change of key

State: open.

**Found by.** An independent test of forks and partitions, on real processes, in 2 of 2 runs.

**How it showed.** Each operator took what is 35 minutes by default settings. Twelve signatures within the order's time made no order.

**Cause.** This is from reading the code. Such a section goes on renewing its key. `rescueRun.sign` looks the earlier draft up by the newest key, finds none, and overwrites the file.

**Fix.** None has been tried. One idea: keep a draft whose key is live and is an ancestor of the present one.

**Test.** `TestOpenBugs/HG3` is expected to fail. `make open-bugs ONLY=HG3` runs [its script](../../internal/livetest/openbugs/scripts/hg3.py).
