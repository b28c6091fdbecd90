# CW2. A member that has skipped links fetches a whole chain for its client

State: fixed.

**Found by.** The simulator's check of P5, in two of seven runs of 400 nodes with 500 links of history, thousands of stale clients and churn. One of the two was traced to this.

**How it showed.** A client asked for its table's key, and was sent the first 128 links of the chain. It later took a base, fetched all 500 links to compare the two, and so was sent a link that it had.

**Cause.** The member looked for the table's key by walking back from its own head. Its archive did not reach that far, so it served the chain instead.

**Fix.** A client with no live key is then given the table's entry alone. It asks again if it needs a later key.

**Test.** `TestCrowd/AMemberThatHasSkippedLinksStillGivesItsTablesKey`, in `internal/protocol/core`.

**Cost.** None.
