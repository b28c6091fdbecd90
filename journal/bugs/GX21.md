# GX21. A TypeScript client that is lifting a guess keeps calling the other half of its section after a split

State: fixed.

**Found by.** An independent test of the message path.

**How it showed.** After a split, the client reported "another section serves this address" every 2 s, and its message did not leave.

**Cause.** It is [LS1](LS1.md), whose first fix was only in Go.

**Fix.** That of LS1.

**Test.** TypeScript's `lift.test.ts`.

**Cost.** As in LS1.
