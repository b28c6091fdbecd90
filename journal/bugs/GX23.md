# GX23. One letter that a reader cannot decode stops all of its reading

State: open.

**Found by.** An independent test of the upgrade, on real processes, in 4 of 4 runs.

**How it showed.** Two upgraded copies of one sender wrote at once. A reader of 252d2197 then got none of 42 letters, not even another sender's, and blamed the nodes. Nothing was lost, and a later reader got all.

**Cause.** A reader drops a whole page if it cannot decode one run, as that build cannot a lift. [TH2](TH2.md) is the same.

**Fix.** The changelog says to upgrade readers first. Today's readers should go on with other streams, name the one that they cannot read, and end the drain as incomplete. That is not built.

**Test.** None yet.
