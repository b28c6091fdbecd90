# GX11. A device that was removed and granted again refuses honest members, if its state is older than its former cursor

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Each drain exited with 6: "the node skipped mail that was never acknowledged".

**Cause.** A cursor's place follows from the key, but the reader demanded its present grant in the acknowledgement that excuses a skip.

**Fix.** It demands its key.

**Test.** `TestADeviceThatIsGrantedAgainReadsBehindItsFormerCursor`.
