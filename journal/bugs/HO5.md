# HO5. A false branch from an expired key freezes a stale TypeScript client

State: fixed.

**Found by.** An independent test of forks, on real processes.

**How it showed.** A former member gave a stale client the real links without a checkpoint, and then 16,383 false ones. The client refused every honest node from then on.

**Cause.** The flood evicted the oldest real links, but the newest real key stayed a tip. So honest nodes sent only what followed it, and the confirmed key never had a whole chain.

**Fix.** A confirmed key whose chain has lost a link is forgotten with the tips that overlap it, so the chain is sent again. Go did that already.

**Test.** `forks.test.ts`, in the TypeScript client.

**Cost.** None.
