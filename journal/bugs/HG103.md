# HG103. One letter that always gets a `Retry-After` holds up all mail

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** By reading the code.

**Cause.** Each refusal paused every sender.

**Fix.** The pause holds only that letter, once the webhook has taken another since its first refusal.

**Test.** `TestALetterThatAlwaysGetsARetryAfterPausesOthersOnce`. The pause moved from the webhook to the backlog, so `TestAWebhookIsLeftAloneForAsLongAsItAsks` now calls through that. It demands the pause both for another sender and for the retry.

**Cost.** A busy webhook may get one more call for each such letter.
