# WX18. Of two grants that are made at once, both exit with 0, and one device is then removed

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** One device got "this device has been removed" at its first use.

**Cause.** The second list was made from a listing that lacked the first, and its review checked only its own change.

**Fix.** The review also fails if the new list has shut out a device that the other lists have. The next try takes its devices from those, makes the change again, and drops the edit's earlier lists. Only an edit's own lists are left out, so nobody else's removal is undone.

**Cost.** For up to a few seconds, before the second command returns, the first device counts as removed.

**Test.** `TestSeedsOfRivalChangesOfDevices`.
