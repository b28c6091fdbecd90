# HG4. Mail for some thousands of recipients who refuse it stops all of a sender's other mail

State: open.

**Found by.** An independent test of the gateway, on real processes, in 3 of 3 runs.

**How it showed.** 3,000 subscribers blocked a shop, whose gateway had mail for each. A post to an empty mailbox then had no receipt for four minutes, while `/readyz` said 200.

**Cause.** This is from reading the code. `sender.enqueue` orders streams by the age of their first message, so a refused stream comes back ahead of every newer one. The key log shares that queue.

**Fix.** None has been tried. One idea: queue a refused stream by its last try, or give refused streams only a part of the window.

**Test.** `TestOpenBugs/HG4` is expected to fail. `make open-bugs ONLY=HG4` runs [its script](../../internal/livetest/openbugs/scripts/hg4.py).
