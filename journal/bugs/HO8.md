# HO8. One POST with an odd deadline ended the gateway

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** A deadline with the zone `-24:00` got no answer, and the gateway exited, for all its identities.

**Cause.** Go reads that zone, and cannot write it as JSON. The failure passed for one of the disk.

**Fix.** A deadline is kept in UTC.

**Test.** `FuzzAPostThatIsTakenCanBeStored` and `FuzzABatchThatIsTakenCanBeStored`, in `internal/gateway`.

**Cost.** None.
