# WX12. `send` exits with 0 for a letter that the partner's devices cannot open, if the sending device is removed meanwhile

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** It printed "delivered", and the partner's drains exited with 6.

**Cause.** The removed device's unlock was refused, and ended as if it had a receipt.

**Fix.** The letter ends with `ErrNotUnlocked`, or `NotUnlockedError`, and its record is `unknown` with that reason. `send` exits with 1, and says what the recipient must run. To certify the unlock would let a removed device write again.

**Test.** `TestARemovedDeviceIsToldThatItsLetterStaysLocked`.
