# WX37. A 503 with `Retry-After: 0` uses up a job's attempts

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** A good job died at a busy webhook, and its group's next one overtook it.

**Cause.** Only a wait above zero was taken for a request to wait.

**Fix.** Any `Retry-After` that can be read spares the attempt. The job's backoff applies as well.

**Test.** `TestAWebhooksJobIsChargedOnlyForItsOwnFailure`.

**Cost.** None.
