# BI7. A running gateway takes the new use of a key for a repeat, if it is pending there and another copy has deleted it

State: open. It is what is left of BI5.

**How it showed.** A key was pending, since its recipient's mailbox was full. A second gateway of that identity called it unknown, and deleted it. It was posted to the first again with the same content, which answered 202. One message came of the two uses.

**Cause.** A gateway that has read its log once answers a post of a pending key without reading it again.

**Fix.** One was tried and failed.

**Test.** `TestApplications/a_gateway_with_an_old_memory_loses_no_pending_key_that_is_reused`, in `internal/livetest`, which is expected to fail.

**Tries that failed.** We had every such post wait for a reading. But callers poll in that way, and then had no answer at all in an outage, which `TestOneKeyMakesOneMessage` forbids. BI5's tickets could cover it, if each poll were written to the disk and the log. That is not yet tried.

**Known issue.** If a gateway's memory is put back to a snapshot, or two gateways share their keys, a key that is pending in one and was deleted in the other must not be used again yet. With the same content it is answered 202, and makes no message.
