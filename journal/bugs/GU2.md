# GU2. One node could keep a refused guess from being lifted

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** A sender asked whether its message was absent, and was told `PENDING` as soon as any node replayed an old claim about that stream.

**Cause.** Any valid attestation of a stream ended all the calls that waited for a new one.

**Fix.** An attestation ends only the calls that it answers. Each call asks the destination for itself.

**Test.** `TestAnOldClaimEndsNoQuestionAboutALift`, in `internal/protocol/core`.

**Cost.** Calls that renew one stream's receipt at one member no longer share a round. Each is charged for its own.
