# K18. A restart forgets used passes, so that each works once more

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Whoever had overheard a pass could read the mailbox, or ask after a message, once the member had restarted.

**Cause.** Used passes were kept only in memory.

**Fix.** Each is stored until it expires, and the disk is synced at once. The answer does not wait for that sync, so a crash within it still forgets the pass ([LM2](LM2.md)). Proofs of work, which a restart also forgot, are no longer used.

**Test.** `TestAPassCannotBeReplayedAfterARestart`.

**Cost.** One small write and a sync for each new pass.

**Attacked.** A pass for a listing, dated as far ahead as the skew allows, and one for a salvage were replayed from the same and another host, as listings and as readings, after each of twelve restarts. All were refused. Pushing passes out with thousands of hosts was not tried.
