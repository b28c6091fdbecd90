# HG103. One letter that always gets a `Retry-After` holds up all mail

State: open.

**Found by.** An independent test of the gateway, by reading the code.

**Cause.** Each refusal pauses every sender, as the manual promises of `Retry-After`.

**Fix.** One was built in 6fb403c0, and undone. It held only that letter, once the webhook had taken another. An independent test on real processes found two regressions.
One worker starved another sender's retry for over 200 s (3 of 3 runs). Behind a plain rate limiter, retries came up to 55 s apart, against 4 s, and calls fell within the pause (2 of 2).
Both scripts pass with the fix undone. With eight workers one run still had retries 37 s apart, which was not traced.

**Test.** `TestALetterThatAlwaysGetsARetryAfterPausesOthersOnce` is expected to fail. `TestALetterThatAlwaysGetsARetryAfterStarvesNoOtherRetry` and `TestALetterThatARateLimiterRefusesIsRetriedThoughOthersAreReady` guard against the regressions.
