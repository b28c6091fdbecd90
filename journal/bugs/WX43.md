# WX43. A node that was restarted on a full disk failed `/livez`

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** Another program kept a member's disk full, and the node was killed and started. `/livez` timed out, and `status` advised starting a node. It went on unaided once there was room.

**Cause.** Opening the store waits for room once the reserve is spent, and the API and the admin port were served only after that.

**Fix.** Both are served before the store opens. While a write waits for room, the status is given as in [GX27](GX27.md), and names the full disk.

**Test.** `TestANodeWhoseTurnsWaitForTheDiskSaysSo`.

**Cost.** None.
