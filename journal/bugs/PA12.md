# PA12. Three members delay mail by over a minute, with late answers to pings

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** On idle machines a call took 73 s.

**Cause.** A round trip had no upper limit, and the third slowest sets how long a batch waits.

**Fix.** A round trip counts as 500 ms at most.

**Test.** `TestLateAnswersToPingsHoldUpNoMail`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. The bound is where a round trip is measured, so it covers every use.
