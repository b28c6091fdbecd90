# LO33. A running gateway lets receipts become void after an anchor is removed with `--overlap 0s`

State: open.

**Found by.** An independent test of the fixes of stamps, on real processes.

**How it showed.** A gateway sent between the drafting and the publishing of that revision, and ran on. A receipt that was fetched after its key had expired was invalid for good. One that was fetched in time was mended.

**Cause.** This is from reading the code. The fix of [LO28](LO28.md) mends a void stamp only when `Stamp` is called. The gateway calls it for a receipt that has none, and when one is fetched.

**Fix.** None has been tried. One idea: look at every receipt whose key lives at each new revision, and at the start.

**Test.** `TestOpenBugs/LO33` is expected to fail. `make open-bugs ONLY=LO33` runs [its script](../../internal/livetest/openbugs/scripts/lo33.py).
