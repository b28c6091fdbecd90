# LX15. A sender can prove that a letter was delivered, while its false unlock has the device drop that letter unread

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** The device showed the ciphertext as not encrypted, and acknowledged it. `--unlock` then found nothing.

**Cause.** A device took any secret, and yielded a letter that the secret did not open.

**Fix.** Both clients ignore a sender's unlock unless each secret gives its encapsulated key. The letter stays locked, for the identity's key.

**Cost.** One more multiplication on the curve for each letter.

**Test.** `TestAFalseUnlockOpensNothing`.
