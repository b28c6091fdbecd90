# KN2. A gateway's 200 became `unknown` if its state was lost for over five hours

State: fixed.

**Found by.** A reading of the manual, which admitted it.

**How it showed.** As in [LO15](LO15.md), for any identity.

**Cause.** Since 8aa4e572 a POST was answered before the log had its receipt. A copy could fetch that from the section, but only until its key expired.

**Fix.** That speed-up is undone, with its timer, the flush at a stop, and the rules for files and moved messages. A copy still fetches receipts, for keys that never had a 200. Two other admissions of that page are open, as [GS2](GS2.md) and [GS3](GS3.md).

**Test.** `TestNoDeliveryIsToldOnTheStrengthOfItsClaim`, in `internal/gateway`.

**Cost.** A POST takes three receipts again, in place of two.
