# WX25. A second copy answered 202 for a used key, though it could reach its log

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Ten seconds after one copy had delivered a key, the other took other content for it with `wait=0`.

**Cause.** An idle copy never read its log. This is a case of [GS2](GS2.md).

**Fix.** A post with `wait=0` first has the log read, for up to 2 s, if the last reading is 5 s old. A 202 whose key the log has not granted says `unchecked`.

**Test.** `TestAnIdleGatewayReadsItsLogBeforeA202`, `TestAnAnswerSaysIfTheLogHasNotConfirmedIt`.

**Cost.** A round trip for the first such post after a pause, and up to 5 s in all as an outage begins.
