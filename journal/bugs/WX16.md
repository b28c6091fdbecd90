# WX16. A letter that 252d2197 has saved is reported as delivered after the upgrade, and is never unlocked

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** `send --resume` exited with 0, and the device got neither that letter nor the next.

**Cause.** That release saved no secret, and the secret follows from the content, which is not saved either. Such a message was taken for a raw one.

**Fix.** A restored ciphertext without a secret ends as in [WX12](WX12.md), if its receipt names a lock. A file is still sent whole.

**Test.** `TestALetterThatWasSavedWithoutItsSecretIsNotCalledDelivered`, `aLetterWithoutItsSecretIsNotDelivered` in `TestLive`, and TypeScript's `keyed.test.ts`.
