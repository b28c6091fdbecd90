# GX18. A bad job that was once salvaged can never die, and holds up its group

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** After the section had returned, the job was at attempt 9 of 2.

**Cause.** A salvaged job has no limit, and its proved twin waited behind it.

**Fix.** The proved job takes its twin's place, in Go and TypeScript. If it would overtake another proved job, it goes to the end, and the twin is dropped.

**Test.** `TestASalvagedJobMakesWayForItsProvedTwin`, `TestAQueueKeepsItsRulesThroughRandomHistories`, and TypeScript's "a proved job replaces its salvaged twin".

**Cost.** In Go each twin is found by a scan of its group.
