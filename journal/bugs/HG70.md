# HG70. A restored TypeScript sender never again reaches a recipient

State: fixed.

**Found by.** An independent test of [the checks of ranks](../rank-checks.md), on real processes, in 2 of 2 runs.

**How it showed.** A copy of a running store had its stream at 1, and message 3. It was restored after another client of the identity had written to that recipient. Message 3 was refused with `GAP` for ever, and all later mail waited.

**Cause.** The outbox passed over the missing message only as it sent, which is after the check. So message 3, having failed its check, asked about message 2. Members said that this was delivered, and message 3 went unranked.

**Fix.** The outbox passes over missing messages before any question, and a message asks about its own number, as in Go.

**Test.** "a copy that lacks a delivered message goes on after another client's mail" in `order.test.ts`.

**Cost.** None.
