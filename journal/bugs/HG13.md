# HG13. In a flood, a recipient cannot allow a sender or add a device

State: fixed.

**Found by.** An independent test of the core, on real processes, in 3 of 3 runs.

**How it showed.** About 440 one-off senders crowded a section with `--disk 8MiB`. `Allow` and `AddDevice` then failed with "the recipient's mailbox is full".

**Cause.** `Accounts.diskRoom` lets a pair exceed a small share only if it has nothing unread. The rule that lists a device counts as unread for as long as it holds. So did mail that the recipient had sent to itself, also in a mailbox that was only full.

**Fix.** Rules have an allowance of their own: 512 KiB for each recipient, and a sixteenth of its unread mail.

**Test.** `TestRulesHaveAnAllowanceOfTheirOwnInAFlood`, in `space`. `make open-bugs ONLY=HG13` runs [the script](../../internal/livetest/openbugs/scripts/hg13.py).

**Cost.** A recipient that a crowded section knows can take that much more of its disk, until the inboxes are at nine sixteenths.
