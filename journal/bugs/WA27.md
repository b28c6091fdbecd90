# WA27. TypeScript's `receive` goes on yielding messages after an abort or `close()`

State: open.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** With 505 messages waiting, a reader aborted its signal, or closed its client, at the fifth. The other 500 were still yielded. After `close()` they cannot be acknowledged, so they are handled twice.

**Cause.** This is from reading the code. `Inbox.unpack` and `Order.drained` yield a whole run without a look at the signal.

**Fix.** None has been tried. One idea: check the signal before each yield.

**Test.** `TestOpenBugs/WA27` is expected to fail. `make open-bugs ONLY=WA27` runs [its script](../../internal/livetest/openbugs/scripts/wa27.py).
