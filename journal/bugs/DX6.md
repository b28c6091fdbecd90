# DX6. The lag that a pause leaves does not fall, in the simulator

State: gone.

**Found by.** The review of 273faac.

**How it showed.** In seed 2084 two members waited for 26 s on a node that had left.

**Cause.** The gauge heard only of waits above zero, and simulated frames wait for exactly none.

**Fix.** Every frame from another node counts.

**Test.** `TestTheLagFallsAfterAPauseThoughNoFrameWaitsAtAll`.

**Cost.** None.
