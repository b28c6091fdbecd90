# BH3. A TypeScript client wrote to its store after it had given back the lock

State: fixed. It was left by CL12.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A letter was acknowledged after its client had been closed. That put an old cursor over the one that the next client had saved, and a third was told that it had missed two messages which had been read. `close` also resolved while a write was still under way.

**Cause.** Each writer had to look for itself whether the client was closed, and acknowledgements did not.

**Fix.** A client borrows its store. `close` waits for the writes under way, and all later ones are refused.

**Test.** "a closed client writes nothing to a store that another has" and "a client is not closed before its writes have ended", in `clients/typescript/test/faults.test.ts`.

**Cost.** `acknowledge` rejects after `close`, and the letter is then read again.
