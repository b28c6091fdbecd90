# HG4. Mail for some thousands of recipients who refuse it stops all of a sender's other mail

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 3 of 3 runs.

**How it showed.** 3,000 subscribers blocked a shop, whose gateway had mail for each. A post to an empty mailbox then had no receipt for four minutes, while `/readyz` said 200.

**Cause.** Streams waited for the window by the age of their first message, so a refused one came back ahead of every newer one. A refusal did not widen a window that had shrunk. And 512 streams that were told to wait, as for a section that is down, closed the window altogether. TypeScript had all three.

**Fix.** In both clients, a stream that is refused for its own reason widens the window, and goes to the back. Once over a third agree, it takes turns outside the window, in 32 places. A new stream evicts the one that has been aside the longest, if too many are, and evicted ones take turns of a minute.

**Test.** `TestStuckStreamsHoldUpNoOtherAndAllHaveTurns`, in `internal/protocol/clientcore`, two tests of streams that "hold up no other" in `flow.test.ts`, and `TestOpenBugs/HG4`.

**Cost.** Among thousands of refused streams, one whose mailbox has room again waits for its turn: a round trip for each 32. Beyond 512 streams that wait for sections that are down, one whose section is back can wait a minute for each 256 whose sections are not.
