# GU6. After a rollback, a hostile member can put a lifted letter before its sender's earlier mail

State: open.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** The destination had lost a stream's first letter. The second was a guess that was refused and lifted, and it went into a sequel. The sequel's attestation had no lift, and the guess's signature fitted it.

**Cause.** A lift is tied to a number and a stream, and a sequel has its own of both. So its claims carry none. Honest members serve the lifted body, but nothing makes a liar do so.

The rollback takes more than the minority that P3 allows for. But [the order between clients](../../docs/api.md#order) is promised without that exception.

**Known issue.** After a recipient's section has been rolled back, a hostile member there can have a letter read before earlier mail from another client of its sender, whose clock is faster. It needs the letter's refused guess, from a member of the sender's section. Nothing is lost or repeated, and each stream keeps its order.

**Test.** `TestASequelsReaderTakesNoBareGuess`, which is expected to fail. It holds a served attestation against the guess, and runs no reader.

**Tries.** None. A sequel's box could keep the lift under the sender's number, and its claims carry that. Every place that checks a lift or compares it with a head would have to translate the number, and so would both readers.
