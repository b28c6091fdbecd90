# EX5. A captured section fills its sibling's disks by asking to merge

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A captured section asked to merge, with a state of its own making. Members of its sibling that were allowed 4 MiB copied all 16.

**Cause.** A state that a link names is checked by its hashes alone, and nothing limited its size. The limit on an outbox's length does not apply to it either, but that stops no handover, since it counts only what lies beyond the root.

**Fix.** A node stops copying its sibling's state at twice its own allowance, which is what two full sections would hold, and says so in its log. The merge then waits, and the section goes on serving.

**Test.** `TestACapturedSiblingFillsNoDiskByAMerge` and `TestAnOverlongOutboxThatASiblingYieldsStopsNoHandover`, in `internal/protocol/core`.

**Cost.** An honest section whose members allow far more disk than its sibling's, and use it, cannot merge until those are given more. What has been copied counts against a node's room, so a captured sibling can still make it refuse new mail, as a flood can ([DX4](DX4.md)).
