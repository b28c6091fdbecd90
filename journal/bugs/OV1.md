# OV1. Handovers take most of the capacity of a network that has a backlog

State: open.

**Found by.** An independent test at the limits of the network, on real processes.

**How it showed.** A burst alone was worked off at 280 to 480 receipts a second. With 50 joins and leaves the rate fell as low as 76, and the longest wait went from 71 s to 159. Nothing was lost.

**Cause.** Idle followers give a starved leader too little time, and each leader unites the reports again: see [the trace](../stops-at-the-limits.md#2-a-sealed-section-gives-its-leaders-too-little-time-ov1).

**Fix.** A trial that kept the timeouts long ended the repeated rounds, but would give hostile leaders that time too.

**Test.** `workloads/brink.json` without its faults, by hand.
