# HX5. A blocked stranger who also uses its key as another identity's device makes any Go reader restart for ever

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** `recv --drain` never ended, and showed at most two of ten honest letters. With short letters it hid the unblocked identity's.

**Cause.** Members judge a block by the identity, and the reader kept it by the signing key. Each page flipped that entry, and each flip began the reading anew.

**Fix.** The reader keeps blocks, counts and held letters by [a writer](../writers.md), which has one standing.

**Test.** `TestABlockSparesAnotherIdentityWithTheSameKey`.
