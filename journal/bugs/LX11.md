# LX11. A letter that is accepted in an outage stays locked for devices with their own keys until its sender returns

State: open.

**Found by.** An independent test of devices, on real processes.

**How it showed.** On a healthy network forty runs of `send --accepted --lines` exited with 0, and the device could open under half of their letters.

**Cause.** A receipt counted as an acceptance while its unlock was still owed, and the command did not wait for that.

**Fix.** A letter whose receipt names a lock is neither accepted nor delivered, but [pending until its unlock has a receipt](../delivered-means-readable.md). That cures the healthy network, in both clients.

**What is left.** If the receipt is late, the sender's own section accepts, and nobody there knows the lock. `send --accepted` then says so. The letter needs the sender's next run, or `devices --unlock`. So does a raw payload that starts like a ciphertext. [Carrying the secret](../delivered-means-readable.md#options) fails.

**Test.** `TestALetterIsOpenOnceItsSenderIsTold` and `TestSeedsOfUnlocks`. `TestALetterThatIsAcceptedInAnOutageIsOpenWithoutItsSender` is expected to fail.
