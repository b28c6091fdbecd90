# WX19. A device that has been granted again is told that it is removed, once for each earlier recipient

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** `send` exited with 4, and the next one worked.

**Cause.** It resumed a saved stream, whose name has the old grant.

**Fix.** Only a stream of the present grant is resumed.

**Test.** `TestOnlyAStreamOfThePresentGrantIsResumed`.
