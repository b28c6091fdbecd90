# HG36. A key log that a backlog has filled can stay full

State: open.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** With `--mailbox 1MiB`, a full gateway was restarted ten times, and took 500 posts each time before it found the log full again. After all else was deleted, 4,053 stayed pending.

**Cause.** The restarts only build the backlog. As room came, 947 claims were outstanding when the log filled again. The second writer had to restate those and write 500 receipts, which took all of its share. Then no deletion could be written.

**Fix.** None is in. Leaving out the claims whose receipts are in the same write changed none of 28 trials in the model. Opening no term in a full log while the claims take a third of it cured 2 of 31 failing trials.
Holding receipts back too would keep callers from their 200s, and was not built. A bound on outstanding claims would let one full mailbox stop all other mail.

**Test.** `TestDeletionsFreeALogThatABacklogHasFilled`, in `internal/gateway`.

**Known issue.** If a gateway's key log fills while claims without receipts take a third of it or more, deleting keys may not free it. That takes about a thousand messages on their way with `--mailbox 1MiB`, and by that ratio 250,000 by default.
