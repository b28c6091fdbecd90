# BM5. A hostile coordinator can reopen the throttle with rounds that took nothing from it

State: fixed. It came with [HN4](HN4.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** With the window full, a coordinator proposed a long run together with its receipt, which the member lacked, and showed the round's certificate. The member then took another window of junk. That could be repeated at 2 MiB a second, and so lengthen a handover's pause.

**Cause.** The loan was reckoned before the receipt was applied, and the charge after.

**Fix.** Messages that an item's receipt covers are no part of its loan.

**Test.** `TestARoundGivesBackToTheThrottleNoMoreThanItTook`.

**Cost.** None.
