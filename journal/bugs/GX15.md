# GX15. A drain that ends as incomplete kills the jobs that it has read

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** One stranger's locked letter ended each `work --drain` after 10 s, so a job of 15 s never finished.

**Cause.** The queue stopped at the reading's first error.

**Fix.** After an incomplete reading it works off its jobs, and then returns that error, in Go and TypeScript. Burials and confirmations may need the quorum that is lacking, so it gives up once only those are left, and none has ended for 10 s.

**Test.** `TestAnIncompleteDrainWorksOffItsJobs`, and TypeScript's "an incomplete drain works off its jobs".

**Cost.** A job that fails without limit now keeps an incomplete drain running, as it does a complete one.
