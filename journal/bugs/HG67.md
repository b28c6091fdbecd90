# HG67. A gateway's renewals held up the stamps of its other receipts

State: fixed.

**Found by.** A reading of the code, and then a test with no node to answer.

**How it showed.** A batch of lapsed receipts took all the time that it was given, and the receipt behind it waited. Renewals for a section that is down take 30 s for each 16 attestations, up to ten minutes a batch. Stamps that the same batch had got were saved only after that.

**Cause.** Stamps and renewals shared one queue and one goroutine.

**Fix.** Lapsed receipts move to a queue of their own in the journal, which a second goroutine serves.

**Cost.** One more goroutine for each identity. Renewals for different sections still wait for each other.

**Test.** `TestRenewalsHoldUpNoOtherReceipt`, in `internal/gateway`.
