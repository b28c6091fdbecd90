# HG104. A lease runs out while its letter is being written

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** By reading the code.

**Cause.** The term began before the response.

**Fix.** The term starts again as the response leaves.

**Test.** `TestALeasesTermBeginsOnceItsLetterHasLeft`.

**Cost.** A slow worker holds a letter longer. Time in socket buffers still counts.
