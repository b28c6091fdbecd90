# HG17. Nodes and gateways died when the reader of their log went

State: fixed.

**Found by.** An independent test of disk faults, on real processes, in 3 of 3 runs.

**How it showed.** Both logged into a pipe, whose reader ended. Each died of SIGPIPE at its next line. Systemd counts that as a clean exit.

**Cause.** Go ends a process at EPIPE on descriptors 1 and 2, unless the program handles that signal.

**Fix.** The function that makes a service's log ignores SIGPIPE.

**Test.** `TestOpenBugs/HG17`.

**Cost.** The later lines of such a log are lost.
