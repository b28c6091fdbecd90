# AK5. An identity's only device reads on after it is removed

State: fixed.

**Found by.** A test of `lanternet devices` on real processes.

**How it showed.** `recv` ran as the only device, and `lanternet devices --remove` exited with 0. The reader printed and acknowledged the next two letters, and the list stayed empty.

**Cause.** Members take any reader under an empty list, so that a first reader can empty a full disk. So nobody tells the reader that it was removed.

**Fix.** The removal of the last device first closes the number 0. A list that has a closed number awaits no first reader, so members refuse every device under it, and no reader lists itself. That is one rule for an identity, however many devices come and go, and of a kind that was already there.

**Options that lost.** A tombstone for each key would let a new reader list itself, but grows for ever. A closing rule at every removal would keep a lost device listed in a section that has no room.

**Test.** `TestRemovingTheOnlyDeviceEndsItsReading`, `TestTwoDevicesThatRemoveEachOtherBothStop`, and `several devices` in TypeScript.

**Cost.** After all devices were removed, the next reader needs `--add`, which its error names.
