# GY1. SIGTERM took the quorum from a section of four

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** On the manual's four hosts, one was down, and a second got SIGTERM. It exited after 2 s, and mail stopped until one returned.

**Cause.** Since [HG32](HG32.md), a node waits only if three others stay, because with fewer no eviction helps. In a section of four a return helps.

**Fix.** In a section of four, two that stay are enough.

**Test.** `TestAMemberOfFourWaitsWhileAnotherIsDown`.

**Cost.** A loop that stops all four, and waits for each to exit, now waits up to five minutes at the second, as it does with five. SIGINT, or SIGTERM to all at once, does not wait.
