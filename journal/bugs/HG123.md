# HG123. After a rollback, a TypeScript client with hundreds of recipients can stop sending

State: open.

**Found by.** An independent test of the fix of [WA76](WA76.md), on real processes. The client before that fix stops too.

**How it showed.** All four disks were restored, and a running client then wrote to 600 recipients. In 9 of 14 runs hundreds of sends got no outcome, and the client made no call for 100 s. With 100 or 200 recipients it went on (2 runs).

**Cause.** By reading: a stream that `leaveLost` has moved keeps its place in the window while it asks for its rank. `Questions.admit` lets no question go while the backlog fills the window. An `OUTRANKED` refusal may do the same with no rollback.

**Fix.** None has been tried. The stream could leave the window when its courier ends with a refusal. Go has not been tested with so many recipients.

**Test.** [None in CI](KN16.md).
