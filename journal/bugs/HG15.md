# HG15. A node that crashes exits with 2, which the shipped unit never restarts

State: open.

**Found by.** An independent test of disk faults, on real processes, in 3 of 3 runs.

**How it showed.** A member ran out of memory, or got SIGABRT, and exited with 2. The status was judged by the unit's text; systemd was not run.

**Cause.** This is from reading the code. Go ends with 2 at every fatal error. That is also the status for bad usage, which the unit lists in `RestartPreventExitStatus`.

**Fix.** None has been tried. One idea: have the node die by a signal at a fatal error, with `debug.SetTraceback("crash")`.

**Test.** `TestOpenBugs/HG15` is expected to fail. `make open-bugs ONLY=HG15` runs [its script](../../internal/livetest/openbugs/scripts/hg15.py).
