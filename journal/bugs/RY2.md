# RY2. A signal to `work` alone lets a short job finish, and the job runs again

State: open.

**Found by.** An independent test of the fixes to the work queue.

**How it showed.** At `--timeout`, or at SIGTERM to `work` alone, a command that needed under 2 s more got no signal, exited with 0, and was run again.

**Cause.** The fix of [WX36](WX36.md) waited 2 s before SIGTERM at every stop, and trusts no exit with 0 after a stop.

**Fix.** That wait now follows only a signal. At `--timeout`, a closed output or a failure, the command gets SIGTERM at once.

**Left to try.** `work` cannot tell whether its command has had the signal too. SIGTERM at once would cut short the clean-up of one that has, and to trust its exit would lose its job. Both are worse than a repeat. An idle child in the same process group could show whether the group was signalled.

**Test.** `TestACommandThatNoSignalCanHaveReachedIsStoppedAtOnce`. `TestACommandIsStoppedAtOnceIfOnlyWorkWasSignalled` is expected to fail.

**Cost.** None.
