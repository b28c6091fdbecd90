# HG15. A node that crashed exited with 2, which the shipped unit never restarts

State: fixed.

**Found by.** An independent test of disk faults, on real processes, in 3 of 3 runs.

**How it showed.** A member ran out of memory, or got SIGABRT, and exited with 2. The status was judged by the unit's text; systemd was not run.

**Cause.** Go ends with 2 at every fatal error. That is also the status for bad usage, which the unit lists in `RestartPreventExitStatus`.

**Fix.** Every command ends with SIGABRT at a panic or fatal error. So a crashed `send` no longer looks like one that was misused and sent nothing. No core is dumped, since it would hold keys.

**Test.** `TestOpenBugs/HG15`.

**Cost.** A crash prints the stacks of all threads. A container's first process cannot end itself by a signal, and still exits with 2, which Docker restarts.
