# GA8. A gateway that was being stopped answered a waiting call with 500

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes, twice in two runs.

**How it showed.** A post waited for the log of keys when the gateway got SIGTERM. The answer was 500, and the Python example gave up on a message that was delivered.

**Cause.** The end of the request's context was reported like any other error.

**Fix.** Such a call gets no answer, as after a kill, so its caller asks again.

**Test.** `TestAGatewayThatStopsGivesAWaitingCallerNoAnswer`, in `internal/gateway`.

**Cost.** None.

**Attacked.** A tester attacked it on real processes, and it held.
