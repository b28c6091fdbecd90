# OV2. Stored mail makes handovers slow

State: open.

**Found by.** An independent test at the limits of the network, on real processes.

**How it showed.** With about 250 MB unread in each section, 454 messages were late beside idle cores. With small payloads p99 was 1.3 s. Nothing was lost.

**Cause.** The members copy each other for half a minute before the seal, and throttle new mail meanwhile: see [the trace](../stops-at-the-limits.md#3-the-copying-before-the-seal-grows-with-the-mail-ov2).

**Fix.** None has been tried.

**Test.** `workloads/heavy.json`, by hand.
