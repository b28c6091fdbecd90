# GX19. A TypeScript worker retries a discarded job for ever

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** After `lanternet mailbox --discard`, the worker went on running the job, and its sender's next one waited.

**Cause.** It heard only of its own client's discards.

**Fix.** Every 10 s it asks how far the streams of senders with a failing job have left the mailbox, as Go does.

**Test.** TypeScript's "a job that fails is let go once another client has discarded it".

**Cost.** One question every 10 s while any job fails.
