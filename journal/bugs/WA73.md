# WA73. A gateway's wait ends at once with 202, at times saying that the message was withdrawn

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** A restored gateway took back a deleted key's message, and signed the next one anew. A wait of 70 s for that one ended at once, with the reason "the message was withdrawn", and it was then delivered. After a restart, a wait for a message behind a file also ended at once.

**Cause.** A call waited only for the client's first `Sending` of the key. That had been withdrawn, or did not exist yet.

**Fix.** The call waits for as long as the key is pending, and a withdrawal is never its reason. Both cases were run again on real processes.

**Test.** `TestAWaitOutlastsAMessageThatTheClientLacks`.

**Cost.** Such a call looks four times a second whether the client has the message.
