# HX3. A new device opens mail that had left the mailbox before its grant, by mailing the start of the old ciphertext

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** The device sent the firm 36 bytes of an old letter. The next grant's unlock then decrypted that letter.

**Cause.** The identity's key gave X25519 of itself with each waiting payload's point, whether or not the payload decrypted.

**Fix.** It gives that only for a payload that opens in its place, whose sender therefore knew the result. Any other gets zeros. Those open nothing, and hold only up to their unlock's last number, so that they cannot spoil a later letter with the same point.

**Cost.** `--unlock` decrypts each letter that it downloads.

**Test.** `TestACopiedKeyGetsNoSecretOfTheOriginal` and `TestAVoidSecretOpensNoLaterMessage`.
