# HG38. A gateway sends nothing for over 45 s after a router forgets its connections

State: open.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** The packets of its open connections were dropped, while new connections worked. Its next post took 46 and 49 s.

**Cause.** This is from reading the code. The multiplexer gives a connection up only after 45 s. Until then each call takes the dead one from the pool.

**Fix.** None has been tried. One idea: ping as soon as a call times out on a connection that has brought nothing since.

**Test.** `TestOpenBugs/HG38` is expected to fail. `make open-bugs ONLY=HG38` runs [its script](../../internal/livetest/openbugs/scripts/hg38.py).
