# GX1. A withdrawal that met another message's receipt deadlocked the gateway

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** With no fault, posts got no answer any more. `/livez` stayed 200, and SIGTERM did not end the process.

**Cause.** A withdrawal asked the client about a message while it held the lock of the chores. The client takes that lock under its own when it reports a receipt.

**Fix.** Nothing of the client's is called under a lock that its callbacks take. The withdrawal finds its message first. `/livez` now takes those locks and the client's, and answers 503 if that takes 5 s.

**Test.** `TestNoCallKeepsTheClientsCallbacksWaiting` forces the meeting. See also `TestEveryRouteAtOnce`, which has real nodes and runs under the race detector, and `TestAGatewayWhoseWorkStandsStillIsNotLive`.

**Cost.** None.
