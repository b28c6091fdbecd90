# K24. A hostile third and one more fault stop a section

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Eight of 25 answered every probe and roll call, and signed nothing else. Mail went on until one honest member crashed.

**Cause.** Those are nine faults, and a quorum of 25 is 17.

**Fix.** No fix is possible. Two quorums must share more than eight members, so a quorum of 25 is at least 17, and nine that do not sign leave 16. Members that never sign for a handover are evicted within about half a day. But a hostile member can pass every test, and stop signing just when another fails.

**Test.** `TestASectionOutlivesAHostileThirdAndOneCrash`, in the simulator, is expected to fail.

**Cost.** None.

**Known issue.** Hostile members and failed ones count toward the same third. A section with a full hostile third stops when one more member fails, until that one returns.
