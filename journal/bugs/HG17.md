# HG17. Nodes and gateways die when the reader of their log goes

State: open.

**Found by.** An independent test of disk faults, on real processes, in 3 of 3 runs.

**How it showed.** Both logged into a pipe, whose reader ended. Each died of SIGPIPE at its next line. Systemd counts that as a clean exit.

**Cause.** This is from reading the code. Go ends a process at EPIPE on descriptors 1 and 2, unless the program handles that signal.

**Fix.** None has been tried. One idea: ignore SIGPIPE in both.

**Test.** `TestOpenBugs/HG17` is expected to fail. `make open-bugs ONLY=HG17` runs [its script](../../internal/livetest/openbugs/scripts/hg17.py).
