# HG38. A gateway sends nothing for over 45 s after a router forgets its connections

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** The packets of its open connections were dropped, while new connections worked. Its next post took 46 and 49 s.

**Cause.** The multiplexer gives a connection up only after 45 s. Until then each call takes the dead one from the pool.

**Fix.** A pool that expects an answer asks its kernel every 2 s how often each connection has retransmitted, and ends one after five timeouts in a row. An overloaded node's kernel still acknowledges, so a slow node is dialled no more than before.
After three timeouts on any connection the pool pings the others, or a client would find its 25 dead connections one at a time.

Pinging when a call times out was rejected, since the ping's 15 s would have every client of an overloaded node dial again.

**Test.** `TestConnectionsThatARouterForgetsEndTogether`, in `internal/daemon/api/mux`, and `TestOpenBugs/HG38`, which runs [its script](../../internal/livetest/openbugs/scripts/hg38.py).

**Cost.** An outage of over about 7 s now ends the connections. Only Linux is asked: elsewhere, and behind a proxy that acknowledges, it still takes 45 s.
