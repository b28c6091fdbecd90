# WA52. A leader hands its members one link twice

State: fixed.

**Found by.** The simulator's check of P5, in a seed that the fix of [HO20](HO20.md) had changed.

**How it showed.** A member was given the same distant link twice. Nothing was lost.

**Cause.** Since [HO2](HO2.md) a link that comes with mail waits for its trail. A second message could bring it meanwhile, and each then passed it on.

**Fix.** A node remembers the last 32 links that it has passed on.

**Test.** `TestALinkThatTwoMessagesBringIsPassedOnOnce`.

**Cost.** None.
