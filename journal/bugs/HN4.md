# HN4. One member that says that it is behind slows a busy section's mail during a handover

State: open. Part of K35.

**How it showed.** A section held 63 MiB of unread mail and carried 500 messages a second. One member said throughout that it was still copying. The handover took 52 s, and a message waited 15 s, where the target is 5.

**Cause.** Mail is throttled until all members are level or a deadline has passed, and a member's word on that cannot be checked.

**Fix.** None was tried. To wait only for a quorum would let a hostile third leave honest members behind, who would then copy while mail waits.

**Test.** `TestOneLiarDoesNotHoldUpABusySection`, in the simulator, is expected to fail.

**Cost.** None.

**Known issue.** One hostile member can make mail in a busy section take about 15 s, for up to a minute at each handover.
