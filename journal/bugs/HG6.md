# HG6. A node never redialled a silent peer, so behind TCP relays a section stayed down

State: fixed.

**Found by.** An independent test of disks and lines, on real processes, in 3 of 3 runs.

**How it showed.** The open connections of the relays in front of four nodes hung, while new ones worked. Nothing was delivered in 270 s. After a plain cut behind relays, mail came 50 s after the healing.

**Cause.** The transport takes a connection for dead only if the kernel does, or a write blocks. A relay's kernel goes on acknowledging the heartbeats.

**Fix.** A node that has received bytes of a frame sends something back within 10 s: a keepalive, if it has nothing else. A node that has written, and then hears nothing for 20 s, closes the connection.
A ping was rejected. On a slow line it would wait behind a large frame, and the connection would be closed each time.

**Test.** `keepalive_test.go` in `internal/daemon/transport`, and `TestOpenBugs/HG6`.

**Cost.** At most one packet in 10 s on a connection that is used in one direction only. A peer that is paused for 20 s must be dialled again. The simulator has no keepalives.
