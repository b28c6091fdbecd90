# BI5. A restored gateway takes the new use of a deleted key for a repeat, and never sends it

State: fixed. It was left by K11.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A key was deleted after a backup, and posted again with the same content after the restore. If it was pending in the backup, the gateway answered 202 and then dropped it. A gateway with an old memory answered 200, with the old receipt. No message came of either. With other content the answer was 422.

**Cause.** A post that met a record was answered from that, without the log.

**Fix.** A post of a key that has its outcome waits for a reading of the log, and so does one with other content than a restored pending record. Any other of a pending key must be answered without a network, so until the first reading it is saved with a ticket of its own.
The gateway then logs that as spent, before the record can have an outcome. A ticket that the log lacks when the record is deleted is therefore a new use, and is sent in its own place. It left [BI7](BI7.md).

**Test.** In `TestApplications`, "a restored gateway loses no key that is reused" and "a gateway with an old memory knows of deletions".

**Cost.** Posting a key that has its outcome takes a drain, and waits while the gateway's section has no quorum. A GET does not.
