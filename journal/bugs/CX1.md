# CX1. A restored gateway said "unknown" of a message for which it had answered 200

State: fixed.

**Found by.** An independent check of the promises, on real processes.

**How it showed.** A gateway on real nodes was killed just after its 200, put back to a backup, and posted the key again. It answered 410, and said that the message had been on its way. Nothing was sent twice.

**Cause.** [The log of keys](K11.md) was told of an outcome only after the caller was.

**Fix.** A caller is told of a delivery only once the log has it. Until then the message is pending, and `reason` says that it has arrived.

**Test.** `TestNoDeliveryIsToldBeforeTheLogHasIt`; "a copy of a gateway repeats a delivery" in `TestApplications`, which without the fix fails only if it wins a race; and `make record ONLY=CopiedClients`, which is the case itself.

**Cost.** A 200 waits for one more receipt within the gateway's own section, which was written anyway. If that section loses its quorum just then, the answer stays 202 until it is back.

**Attacked.** By asking for the receipt file instead, which did not wait for the log ([DS4](DS4.md), fixed). By reading, a deletion does wait.
