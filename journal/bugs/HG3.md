# HG3. The order for a section that was cut off loses its signatures at each change of key

State: fixed.

**Found by.** An independent test of forks and partitions, on real processes, in 2 of 2 runs.

**How it showed.** Each operator took what is 35 minutes by default settings. Twelve signatures within the order's time made no order.

**Cause.** Such a section goes on renewing its key. `rescueRun.sign` looks the earlier draft up by the newest key, finds none, and overwrites the file. Two other drafts did not outlast slow operators. That of a refounding started afresh when its key expired. That of an expired key named a successor which expired after six hours itself, so the next order was needed, and so on without end.

**Fix.** For `untrusted` each signature takes effect at once, at its own anchor, so there is no deadline. To keep the earlier draft would have given five hours at most.
The draft of a refounding outlasts its key's expiry. Anchors confirm the successor of a named key that [was never live](../rescue.md#slow-operators). An order counts for a day.

**Test.** `TestOperatorsFollowTheManual`, with up to nine hours between operators. `TestOpenBugs/HG3` on real processes.

**Cost.** An anchor's vote binds it for a day, and not for 12 hours. A draft that only ends a wait still needs new signatures once its key has expired ([RS2](RS2.md)). That happens once, and the command now names that time.
