# BI4. A restored gateway sends a message twice if its key has been deleted and used again

State: fixed. It was left by K11.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A backup had two pending keys. Both were delivered, deleted and used again, and the second was deleted once more. After the restore the recipient read the second one's first message twice.

**Cause.** The log kept only a key's last use. A pending record whose ticket was not that of the last deletion passed for a new use.

**Fix.** When a key is used anew, the log keeps the old ticket as spent. So it does that of a record which gives way to another copy's. It left [BI8](BI8.md).

**Test.** `TestApplications/a_restored_gateway_repeats_no_key_that_was_reused`, in `internal/livetest`.

**Cost.** About 45 bytes of the log for each reuse. Spent tickets count among the 32,768 deleted keys of [SR2](SR2.md).
