# FC2. `up` can fail if it is started right after it was killed

State: fixed.

**Found by.** An independent check of the promises, on real processes.

**How it showed.** In `make record`, on busy cores, `up` was killed with SIGKILL and started again at once. It exited with 1, since a node said that another node was using its directory, or that its port was taken. Its hint was to delete the directory, which held all the mail.

**Cause.** The nodes of a killed `up` stop by themselves, which takes a moment. The lock on the network's directory goes with `up`, so the next one started its nodes while the old ones still held their stores.

**Fix.** The nodes inherit a second lock, which is free only once all of them have ended, and `up` waits for it. No hint now says to delete anything.

**Test.** `TestLocalNetwork/waits_for_the_nodes_of_a_killed_run`, in `internal/localnet`, and `make record ONLY=UpKeepsItsMail`.

**Cost.** If an old node does not end within a minute, `up` gives up and says so.

**Attacked.** `up` was killed seven times in a row, from 20 ms to 4 s after its start. No start failed, and the next one came up.
