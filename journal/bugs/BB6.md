# BB6. A full disk stayed full after its mail was read, if the first compaction had no room

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Something else had filled the disk when mail was deleted. Once there was room to compact, the store never did, so the node would have gone on refusing mail.

**Cause.** `Reclaim` forgot what had been deleted as it began, and a full node writes too little to bring on a compaction otherwise.

**Fix.** A `Reclaim` that fails leaves its bounds to the next.

**Test.** `TestDeletedMailIsFreedThoughTheFirstTryHadNoRoom`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. The bounds of a failed compaction are read under the lock that it held.
