# GX17. With the dead list and the mailbox both full, `dead --retry-all` frees no room

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** Each retry ended with "mailbox is full", and no job ran.

**Cause.** Nothing left the list until 256 copies were delivered. Those waited for room behind a dying job, which waited for the list.

**Fix.** A retry takes the delivered jobs off the list before it waits for more, in Go and TypeScript.

**Test.** `TestARetryFreesAFullDeadListThoughTheMailboxIsFullToo`, and TypeScript's "a retry frees the room of each job that is delivered".

**Cost.** More acknowledgements. If the mailbox takes not even one copy, the oldest job must be removed first.
