# LO28. A receipt that was made as an overlap ended was void

State: fixed.

**Found by.** Two independent tests of the operator's tools.

**How it showed.** `send --receipt` exited with 0, and `stamp` and `verify` then exited with 9. It befell 3 of 768 files under load, and all that were made between drafting and publishing with `--overlap 0s`.

**Cause.** The file had a checkpoint of the old anchors, and a stamp from just after their retirement. The client compared a stamp only with the key's expiry, and never replaced one.

**Fix.** Both clients take a stamp as void if its own anchors or the checkpoint's had been retired. They then fetch a new checkpoint and a new stamp, while the key lives.

**Test.** `TestAnOverlapEndsBetweenACheckpointAndItsStamp` and `TestAReceiptOfRetiredAnchorsIsStampedAgain`, in `client`. TypeScript's `stamp.test.ts` checks that such a file gets a new checkpoint.

**Cost.** With `--overlap 0s`, `stamp` must be run before the key expires. After that, a genuine file and the thief's rest on the same stolen keys.
