# WX20. A device's wait never sees a delivered reply, while an ordinary device has yet to acknowledge an earlier letter

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** `send --await-reply` exited with 3, and `recv` then showed the reply.

**Cause.** The earlier letter's unlock had left the mailbox. The wait is an onlooker, which was served that letter again, and held the reply behind it.

**Fix.** Members leave out what a grant's device has passed, whether or not the reader names a place.

**Cost.** On such a device `recv --keep` no longer shows mail that the device has acknowledged.

**Test.** `TestADevicesOnlookerSkipsWhatTheDeviceHasPassed`.
