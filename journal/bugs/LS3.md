# LS3. Streams that wait for each other's receipts can add up to over 30 s

State: open. It is what is left of the seed that showed [LS2](LS2.md).

**Found by.** The simulator, with seed 410746 at 16816792.

**How it showed.** A sender had several streams to one recipient, a third of its section was hostile, and that section merged. One message was posted at 18.3 s, and was first sent with its final rank at 48.2 s.

| Until | It waited for |
|---|---|
| 35.8 s | The rank of the message before it, through three handovers and beside another stream's lift |
| 40.5 s | That message's receipt, since only the first of a queue is lifted |
| 43.9 s | The receipts of the other stream, which now outranked it |
| 48.2 s | Its own lift, whose two questions met hostile members three times |

**Cause.** To keep a sender's order, a rank waits for the receipts of the sender's other mail. Each wait is bounded, but their sum is not bounded by 30 s.

**Fix.** None has been tried beyond LS2's. The lift's second question could begin at the member that answered the first.

**Test.** [None in CI](KN16.md). With the deadline off, the seed passes every other check.

**Known issue.** If several clients of one identity write to one recipient at once, each may wait for the others' receipts in turn. Beside a merge and a hostile third, that has made mail take just over 30 s. Nothing is lost.
