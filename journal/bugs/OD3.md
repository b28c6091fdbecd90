# OD3. A node with an empty disk never joins if the section that it first asks has stopped

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** With one section paused, half of ten newcomers for another stayed at "seeking" until it woke.

**Cause.** A node with no place learned how the network stands from one section, which its key picked for good.

**Fix.** It visits another after 8 s without a live key, and waits twice as long each time.

**Test.** `TestNewcomersGetPastASectionThatHasStopped`.

**Cost.** None.
