# HG42. A gateway without `client/` exited at every start once it was sent a file

State: fixed. The fix of [LO6](LO6.md) caused it, and no release had it.

**Found by.** An independent test of that fix, on real processes.

**How it showed.** Only `journal.db` was restored. The gateway started, and exited whenever it read a file, for want of a directory to keep it in.

**Cause.** The directory was made only with `client.db`, which is not opened once the journal has the client's records. The gateway also took its absence for a first start, and so did not tell the key log what only the journal knew.

**Fix.** The client makes its directory at every start. A journal that has the client's records shows that the gateway has run.

**Test.** `TestAJournalAloneBecomesAWholeDirectory`, in `internal/gateway`.

**Cost.** None.
