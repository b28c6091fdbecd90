# FC2. `up` can fail if it is started right after it was killed

State: open.

**How it showed.** In `make record`, on busy cores, `up` was killed with SIGKILL and started again at once. It exited with 1, since a node said that another node was using its directory. Started once more, by hand, it had all its mail.

**Cause.** The nodes of a killed `up` stop by themselves, which takes a moment. The lock on the network's directory goes with `up`, so the next one starts its nodes while the old ones still hold their stores.

**Fix.** None has been tried. The nodes could hold that lock too, and `up` could wait for it.

**Test.** `make record ONLY=UpKeepsItsMail`, which fails only now and then.

**Cost.** None.

**Known issue.** If `up` is killed with SIGKILL and started again at once, it may fail and say that another node is using a directory. Start it again, and do not delete the directory as its hint suggests: the mail is still there. No fix has been tried.
