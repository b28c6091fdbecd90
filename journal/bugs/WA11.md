# WA11. Polling with `wait=0` never saw a reply or a confirmation

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Twenty polls got 204 while both were in the mailbox.

**Cause.** The client looked only while somebody waited, so a wait shorter than one reading found nothing.

**Fix.** The gateway answers 204 only after a complete drain, by the client's new `FindReply` and `FindConfirmation`. Calls at the same time share one.

**Test.** `TestApplications/a_gateway_finds_answers_without_waiting`.

**Cost.** Each 204 takes a reading of the mailbox after its `wait`. If that cannot be completed the answer is 503.
