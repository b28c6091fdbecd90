# HG26. Four of the largest files do not fit the default mailbox, and can block each other

State: fixed.

**Found by.** An independent test of files, on real processes, in 9 of 9 runs.

**How it showed.** Four senders each sent 64 MiB to a recipient who was away. Between one and four of the files stalled at 63 MiB.

**Cause.** With their parts' overhead four take 258.4 MiB, and the mailbox has 256. A larger mailbox would not remove the cause. Any number of files that fill it are held to equal shares, each less than a file, and none is acknowledged before it is whole.

**Fix.** The sender with the most unread mail has room for a whole file, so the files are finished and read in turn. The default mailbox has 264 MiB, which four of the largest fit.

Room for any sender whose rivals hold less than the limit would need no index. But mail that is on its way can put all over that limit at once.

**Test.** `TestFilesThatFillAMailboxAreFinishedInTurn`, in `space`. `make open-bugs ONLY=HG26` runs [the script](../../internal/livetest/openbugs/scripts/hg26.py).

**Cost.** A mailbox can hold up to one file more. If the sender with the most has abandoned its file, the others still wait until that is discarded.
