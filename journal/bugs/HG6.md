# HG6. A node never redials a silent peer, so behind TCP relays a section stays down

State: open.

**Found by.** An independent test of disks and lines, on real processes, in 3 of 3 runs.

**How it showed.** The open connections of the relays in front of four nodes hung, while new ones worked. Nothing was delivered in 270 s. After a plain cut behind relays, mail came 50 s after the healing.

**Cause.** This is from reading the code. The transport takes a connection for dead only if the kernel does, or a write blocks. A relay's kernel goes on acknowledging the heartbeats.

**Fix.** None has been tried. One idea: close a connection that has been written to and has brought nothing for some seconds.

**Test.** `TestOpenBugs/HG6` is expected to fail. `make open-bugs ONLY=HG6` runs [its script](../../internal/livetest/openbugs/scripts/hg6.py).
