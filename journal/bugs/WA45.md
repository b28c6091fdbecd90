# WA45. New mail can overtake a sender's earlier mail that was discarded while the reader was held up

State: open.

**Found by.** An independent test of order, on real processes, in 4 of 4 runs.

**How it showed.** A reader had parked two streams of a sender, and was held up by its pipe. Those letters were discarded, or acknowledged by another reader, and a third came. It printed 3, 1, 2. No fault is needed.

**Cause.** This is from reading the code. `early` lets a letter through if the mailbox has no other mail of its sender, and does not look at what the reader has parked. TypeScript's `Order.take` is alike.

**Fix.** None has been tried. One idea: hold a letter back while its sender has an earlier one parked.

**Test.** `TestOpenBugs/WA45` is expected to fail. `make open-bugs ONLY=WA45` runs [its script](../../internal/livetest/openbugs/scripts/wa45.py).
