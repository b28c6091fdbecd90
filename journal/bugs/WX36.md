# WX36. An ordinary stop of `work` kills its jobs with SIGKILL at once

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** A job's trap could not free its lock, on which all later jobs then died.

**Cause.** `exec.CommandContext` kills by default.

**Fix.** A command gets SIGTERM after 2 s, and SIGKILL after 8 s. The first wait comes only after a signal ([RY2](RY2.md)). It is for a command that has had the signal too, whose clean-up a second one would cut short. Its job runs again whatever it exits with, since many programs exit with 0 at SIGTERM.

**Test.** `TestAStoppedCommandCleansUpAndItsChildrenKeepTheLock`.

**Cost.** A stop takes up to 8 s longer.
