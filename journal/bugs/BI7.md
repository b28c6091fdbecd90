# BI7. A running gateway took the new use of a key for a repeat, if it was pending there and another copy had deleted it

State: fixed. It was left by BI5.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A key was pending, since its recipient's mailbox was full. A second gateway of that identity called it unknown, and deleted it. It was posted to the first again with the same content, which answered 202. One message came of the two uses.

**Cause.** A gateway that had read its log once answered a post of a pending key without reading it again.

**Fix.** Every post of a pending key is saved with a ticket of its own, and the next reading of the log judges it. If the earlier use is over by then, it makes a message in its own place. Otherwise its ticket is logged as spent. This replaces what BI5 did only after a start.

**Test.** In `TestApplications`, in `internal/livetest`: "a gateway with an old memory loses no pending key that is reused", and "a gateway keeps its word through random faults".

**Cost.** Each such post takes a write to the disk, a drain and about 55 bytes of the log, where it counts among the 32,768 deletions of [SR2](SR2.md). In an outage the 257th post of one key waits for the log. A GET costs none of that.

**Tries that failed.** We had every such post wait for a reading. But callers poll in that way, and then had no answer at all in an outage, which `TestOneKeyMakesOneMessage` forbids.
