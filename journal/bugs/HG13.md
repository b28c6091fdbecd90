# HG13. In a flood, a recipient cannot allow a sender or add a device

State: open.

**Found by.** An independent test of the core, on real processes, in 3 of 3 runs.

**How it showed.** About 440 one-off senders crowded a section with `--disk 8MiB`. `Allow` and `AddDevice` then failed with "the recipient's mailbox is full".

**Cause.** This is from reading the code. `Accounts.diskRoom` lets a pair exceed a small share only if it has nothing unread. The rule that lists a device counts as unread for as long as it holds.

**Fix.** None has been tried. One idea: leave rules out of that count, or give them a small allowance of their own.

**Test.** `TestOpenBugs/HG13` is expected to fail. `make open-bugs ONLY=HG13` runs [its script](../../internal/livetest/openbugs/scripts/hg13.py).
