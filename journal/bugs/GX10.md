# GX10. After a device is removed and granted again, its mail to earlier partners stays pending for ever

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** The device's gateway answered 202 for good, while new partners got 200.

**Cause.** Members kept ranks by the device's key, and looked for its outboxes under the new grant. So they named a rank, and could store no higher one.

**Fix.** Members keep ranks by [a writer](../writers.md), so a new grant is a new sender.

**Cost.** A node's disk format is 9, whose migration rebuilds that index. Letters under two grants of one key have no promised order.

**Test.** `TestEachGrantOfAKeyHasAPastOfItsOwn`.
