# GX32. `devices --grant` never prints its grant if much mail waits behind a slow line

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** It exited with 1 after a minute of downloading, and each run began anew.

**Cause.** The command had one deadline for all its work.

**Fix.** Its `--timeout` counts only time without progress, as that of `mailbox` does.

**Test.** `TestOnlyAWaitWithoutProgressRunsOut` covers the timeout. No test in CI has the command on a slow line.
