# HG26. Four of the largest files do not fit the default mailbox, and can block each other

State: open.

**Found by.** An independent test of files, on real processes, in 9 of 9 runs.

**How it showed.** Four senders each sent 64 MiB to a recipient who was away. Between one and four of the files stalled at 63 MiB.

**Cause.** This is from reading the code. With their parts' overhead four take 258.4 MiB, and the mailbox has 256.

**Fix.** None has been tried. One idea: raise the default.

**Test.** `TestOpenBugs/HG26` is expected to fail. `make open-bugs ONLY=HG26` runs [its script](../../internal/livetest/openbugs/scripts/hg26.py).
