# WX14. A crowded section takes an allowed sender's letter and then refuses its unlock

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** After some 36 runs of `send`, `sent` said "delivered" of a letter that the device could not open.

**Cause.** Each run opened a new stream for its unlock, and their heads used up the sender's room. The record did not wait for the unlock.

**Fix.** A Go client goes on in its last stream of unlocks. In both clients a letter is [pending until its unlock has a receipt](../delivered-means-readable.md), so a refused unlock shows as a pending letter.

**Cost.** One more record for each recipient with such devices, until its stream is too old.

**Test.** `TestASendersRunsShareOneStreamOfUnlocks`.
