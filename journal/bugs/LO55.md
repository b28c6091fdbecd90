# LO55. `stamp` gave all void receipts of one batch the first one's key

State: fixed.

**Found by.** An independent test of receipts through the operator's procedures, on real processes, in 2 of 2 runs.

**How it showed.** One void stamp covered receipts of two sections. `stamp` mended those of one, and called the others invalid.

**Cause.** One function grouped receipts both for their seals and for their proofs. It put those with one stamp together, whatever their keys.

**Fix.** Each step has its own grouping. TypeScript takes one file at a time, and was right.

**Test.** `TestReceiptsOfTwoKeysThatShareAVoidStampAreBothMended`, in `client`.

**Cost.** None.
