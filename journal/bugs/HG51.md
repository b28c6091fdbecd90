# HG51. A Go call that waits for a rule never returns if its client is closed

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** `Allow` waited for its rule's receipt, and another goroutine called `Close`. `Block`, `AddDevice` and `RemoveDevice` hung likewise.

**Cause.** A rule goes through a second client, beside the first. That one had a life of its own, though it can do nothing without the first one's driver.

**Fix.** A client that is `Beside` another ends with it.

**Test.** `TestCloseEndsTheCallsThatWaitForARule`. The case on real processes passes.

**Cost.** None.
