# LD5. A device that got a new number repeated its mail, or dropped mail unread

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes, three times in three.

**How it showed.** The first of two devices was given up, and the second went on without `--device`. On a machine of its own it printed again all that it had read since. On a shared one it printed nothing, and the letters that only the first had had were dropped.

**Cause.** `recv` names its state by the device's number. With a new number it had no cursors, or another device's.

**Fix.** `recv` cannot know which device it is, so it does not guess. While the machine has the state of a number beyond the count, it stops, and says which directory to rename or remove.
The manual said to give the free number to the last device, so that no other changes. This also stops a second device that has lost its flag from acknowledging for all.

If the second device has never read on the shared machine, there is only the first one's state. That cannot be told from the first going on alone, which rightly drops what it has read.

**Test.** `TestLive/a_renumbered_device`.

**Cost.** One step by hand when a device is given up. An operator who shifts several numbers, against that advice, is stopped only where the last device has read.

**Attacked.** A tester went from three devices to two, and it held. The case of a second device that has never read on the shared machine is as described above.

**Since then,** [a list of keys](../devices.md) has replaced this fix and its tests.
