# AN4. Idle connections end a node that is short of descriptors

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Under a limit of 1,024 strangers, and under any limit a process on the same machine, made the store fail with "too many open files".

**Cause.** Nothing kept descriptors for the store.

**Fix.** A new socket is closed if its descriptor lies beyond its share. The store keeps 320. Of the rest, clients may fill half, peers three quarters, and the node's own dials, which strangers can prompt, all.

**Test.** `TestIdleConnectionsCannotEndANode`, with real processes.

**Cost.** One system call for each connection. While a flood fills its share, new callers of that kind are turned away.
