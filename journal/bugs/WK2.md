# WK2. With the register, the simulator excused too much

State: fixed.

**Found by.** A review of the tests.

**How it showed.** By reading. Any anchor's outage restarted every message's 30 s, and no anchor ever began with stale keys.

**Cause.** Both exceptions came in with the register's first runs.

**Fix.** The anchors' outages excuse only a section that is sealed or expired. Anchors are stale whenever the other nodes are.

**Test.** `TestTheAnchorsExcuseOnlyASectionThatNeedsThem`, and `lanternet-lab sim --register`.

**Cost.** None.
