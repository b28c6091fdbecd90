# GU3. An abandoned first guess could stay in its outbox for good

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** It stayed if its section had ever closed a stream, or if a second one was abandoned beside it.

**Cause.** The destination had to confirm the source's sum of the other streams. That sum has a share for closed streams, which the destination lacks, and is unsettled while any other stream is pending.

**Fix.** The sum leaves that share out, and only a stream with a certificate holds the guess up.

**Test.** `TestAbandonedFirstGuessesLeaveTheirOutboxes` and `TestAFirstGuessIsNotClearedBeforeAcceptedMailIsRead`, in `internal/protocol/core`.

**Cost.** Up to 256 lookups for such a guess. With more pending streams between one pair, none is cleared. A guess also waits while only one of the two sections has closed another stream of that pair.
