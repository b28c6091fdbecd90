# GU4. One member could have its section ask others to close streams

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** A section that had room signed a question about closing. Sources then forget finished streams that they would have kept.

**Cause.** That question's position was a bare digest. One digest in 128 read as a claim that a message is absent, which members sign for anyone.

**Fix.** The position's first byte is fixed.

**Test.** `TestAClaimOfAbsenceIsNoQuestionAboutClosing`, in `internal/protocol/core`.

**Cost.** The digest has 248 bits.
