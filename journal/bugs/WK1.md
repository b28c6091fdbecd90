# WK1. The simulator forgave every `RestoredError`

State: fixed.

**Found by.** A review of the tests.

**How it showed.** By reading. A false report of a restore would fail real drains for two hours, and no run would have shown it.

**Cause.** The simulated reader cleared that error without a check.

**Fix.** A run fails unless over half of some key at the reader's address have had old or empty disks, or are hostile.

**Test.** Every simulated drain.

**Cost.** None.
