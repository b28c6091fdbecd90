# LO54. A stamp that had ended without a seal was not made again

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** A receipt was made between `network stamps --save` and a draft with `--overlap 0s`. `stamp` and `verify` exited with 9, though its key had six hours left.

**Cause.** The clients replaced only a stamp that was made after its anchors' retirement. For any other they asked only for a seal.

**Fix.** If a stamp has ended, and the members have no seal for it, both clients and the gateway get a new one while the key lives. If that fails they keep the old one, whose seal may yet come.

**Test.** `TestAStampThatHasEndedWithoutASealIsMadeAgain`, in `client`, and TypeScript's `stamp.test.ts`.

**Cost.** The receipt's date is up to six hours later.
