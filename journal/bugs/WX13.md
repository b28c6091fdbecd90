# WX13. A gateway that has lost its state answers 200 for a letter that it never unlocks

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** A repeated post and the next both got 200, and the recipient's device got neither.

**Cause.** The gateway adopted the section's receipt, though that named a lock.

**Fix.** It adopts no such receipt. The key stays claimed until a post repeats the letter, which unlocks it.

**Cost.** Until then a GET of that key says `unknown`.

**Test.** `unlocksAfterAnOutage` in `TestLive`.
