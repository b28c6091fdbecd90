# GX20. In TypeScript, one job's odd error stops the whole queue

State: fixed.

**Found by.** An independent test of the TypeScript client.

**How it showed.** A worker threw an `Error` whose message was a list, and `work` rejected with a `TypeError`.

**Cause.** The reason was taken for a string, and its failure for one of the store.

**Fix.** Whatever is thrown becomes text, or else a fixed reason.

**Test.** TypeScript's "a worker may throw anything".

**Cost.** None.
