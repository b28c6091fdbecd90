# HG123. After a rollback, a TypeScript client with hundreds of recipients can stop sending

State: fixed.

**Found by.** An independent test of the fix of [WA76](WA76.md), on real processes. The client before that fix stops too.

**How it showed.** All four disks were restored, and a running client then wrote to 600 recipients. In 9 of 14 runs hundreds of sends got no outcome, and the client made no call for 100 s. With 100 or 200 recipients it went on (2 runs).

**Cause.** A stream that `leaveLost` had moved kept its place in the window while it asked for its rank, and no question goes while the backlog fills the window. With the test below, 252d2197 stood still with all 88 places taken, 90 streams behind them and 95 questions waiting. An `OUTRANKED` refusal took the same path.

**Fix.** A stream leaves the window when its courier ends with a refusal.
That ended the deadlock, and the test then showed a crawl. Silence had shrunk the window to one, and no refusal for a gap widened it, so a stream went on every 1.5 s. Such a refusal now counts as an answer, as one for a full mailbox does. All 200 streams then went on within about nine seconds (one run).
Go has neither fault in the like test, with simulated members.

**Test.** "streams that wait in a backlog at a rollback all go on", in `clients/typescript/test/rollback.test.ts`, and `TestMailToManyRecipientsGoesOnAfterARollback` in `client`.

**Cost.** A member that falsely refuses for a gap widens the window by one for each call, as it could before with another reason.
