# OP2. A full disk kept a node's generation from being saved, so that an old store was believed

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A lone founder's disk was full while six nodes joined. Room was made, and later its `store/` was put back to when it was alone. It served at once, and mail with a receipt was lost, as in [DS2](DS2.md).

**Cause.** A failed write of the file `generation` was only logged. It could not draw on the reserve, no signature waited for it, and it was not tried again.

**Fix.** The write is part of the sync for which signatures wait (`keep` in `node/driver.go`). It draws on the reserve and waits for room as the store does. After any other failure each sync tries it again.

**Test.** `TestAGenerationIsKeptAfterTheSyncAndTriedAgain`, which has the second kind of failure. The tester's run on a full file system now reads all its mail.

**Cost.** On a full disk the write may take one of the reserve's 16 pieces.

**Attacked.** A tester attacked it on real processes, with full disks, and it held.
