# HG111. After a restored file is withdrawn, no more mail leaves for its recipient

State: fixed.

**Found by.** An independent test of the Go library, on real processes (3 of 3 runs).

**How it showed.** With `Hold`, a restored client withdrew a file that the original had delivered. The letter before the file got its receipt. All later ones to that recipient waited for a restart. Nothing was lost.

**Cause.** The stream kept the file's numbers reserved. After the recount it waited for further parts, and never let the next stream go.

**Fix.** Withdrawing ends the reservation. A file that ends otherwise leaves nothing queued, so no stream waits behind it. TypeScript has no withdrawal.

**Test.** `TestMailGoesOnAfterARestoredFileIsWithdrawn`, in `client`. The case that first showed it passes too.

**Cost.** None.
