# WA74. A gateway with a wrong clock moves no mail, and says that it is ready

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** With its clock ten minutes out, a gateway answered only 202 and read nothing, while `/readyz` said 200.

**Cause.** Members refuse the passes of such a clock, and the check made only calls that need none.

**Fix.** The check also asks a quorum for the identity's devices. Its 503 gives the members' reason, which names the clock. A 202's `reason` and the log still do not.

**Test.** `TestAGatewayThatGetsOnlyPongsIsNotReady`. The wrong clock was run again on real processes.

**Cost.** One more small call to each member for each check.
