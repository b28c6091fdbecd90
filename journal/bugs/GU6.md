# GU6. After a rollback, a hostile member can put a lifted letter before its sender's earlier mail

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** The destination had lost a stream's first letter. The second was a guess that was refused and lifted, and it went into a sequel. The sequel's attestation had no lift, and the guess's signature fitted it.

**Cause.** A lift was tied to a number and a stream, and a sequel has its own of both. So its claims carried none. Honest members served the lifted body, but nothing made a liar do so.

The rollback takes more than the minority that P3 allows for. But [the order between clients](../../docs/api.md#order) is promised without that exception.

**Fix.** A lift keeps its sender's number everywhere, and `Lift.ReachedBy` translates. The destination's own certificate must carry the lift of the source's. A stream's inboxes share their lift, so the receipt has it too.

A reader now gives the lift's rank to every later letter as well, since the lifted one may be in the gap, or may have been read already.

**Test.** `TestASequelsReaderTakesNoBareGuess` in the simulator has real nodes and a real reader. `TestASequelsClaimsCarryTheLift` in `core` has the voters, and "a guess in a sequel is read with its lift" the TypeScript reader.
