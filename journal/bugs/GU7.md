# GU7. With a lift from a sender's clone, hostile members can put a letter after later mail

State: open.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** A letter was delivered, and then another stream's. A member proposed the first inbox's claim with the lift of a rival that was ranked a minute ahead, and every honest member signed it.

**Cause.** A lift that does not raise its guess is not announced, so later mail need not follow it. Boxes and readers take a lift by its number, and not by its hash.

A sender that signs rivals is [outside the promises](../../docs/security.md#outside-the-promises). But a clone can be an accident, and the stated effect is only that its stream closes.

**Known issue.** If two live clones of one client sign rivals at one number, and one clone's clock is faster, a hostile member in each of the two sections can have the true letter read after the sender's later mail in other streams. Nothing is lost or repeated, and each stream keeps its order.

**Test.** `TestTheLiftOfAClonesRivalMovesNoMail`, which is expected to fail. It signs the clone's lift itself, as `keepRank` would, and runs no reader.

**Tries.** A reader that goes by the hash [is worse](../review-of-guesses-and-leaps.md#a-wrong-turn), unless boxes also prefer the lift of the message that they hold. The other way is to announce every lift and ask its destination. One false refusal would then keep a message from being accepted while that destination is down. Neither has been built.
