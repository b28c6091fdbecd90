# CL12. The TypeScript client's store and drain lost mail or misled

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Two clients on one directory overwrote each other's stream, and a saved message never arrived. An aborted drain ended like a complete one. One failed write left `send` waiting although it had its receipt.

**Cause.** Nothing locked a store. The drain returned on an abort. The receipt was handed over only after a write.

**Fix.** Every store has a `lock`, which a client holds until it closes: a socket's name on Linux and Windows, an exclusive open on macOS and the BSDs, and `browserLock` over `navigator.locks`. An aborted drain throws. A receipt is handed over even if it cannot be saved.

**Test.** "two clients on one directory lose no saved message", "a drain that is cut short does not end as complete", "a send ends although the store fails once", and store.test.ts. Only Linux was run, and the browser's lock only against a stand-in.

**Cost.** An application's own store must add `lock`. On Linux, two containers that share a directory but not a network namespace did not see each other's lock: [GA6](GA6.md).

**Attacked.** A closed client still wrote to a store that another had: see [BH3](BH3.md). 40 random runs of the TypeScript client on real nodes had a quarter or more of its store's calls fail, before or after they took effect, over several restarts of sender and reader. No letter came again once its acknowledgement was saved.
