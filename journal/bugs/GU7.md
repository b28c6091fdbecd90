# GU7. With a lift from a sender's clone, hostile members can put a letter after later mail

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** A letter was delivered, and then another stream's. A member proposed the first inbox's claim with the lift of a rival that was ranked a minute ahead, and every honest member signed it.

**Cause.** A lift that did not raise its guess was not announced, so later mail did not need to follow it. Boxes and readers take a lift by its number, and not by its hash.

A sender that signs rivals is [outside the promises](../../docs/security.md#outside-the-promises). But a clone can be an accident, and the stated effect is only that its stream closes.

**Fix.** There is no such lift any more. A guess that a quorum finds in order is signed again with the lowest bit set, which only the voters see. So claims carry only announced lifts. The exception is a message that has no rank or is days old, if its pair has had no receipt. Its lift is an hour behind its signer's clock.

**Test.** `TestTheRivalOfACloneMovesNoMail` in `client` has a real clone and a real reader, among scripted members. It replaces a test that signed the lift itself. TypeScript has "a guess that is refused for no reason is confirmed".

**Tries.** A reader that goes by the hash [is worse](../review-of-guesses-and-leaps.md#a-wrong-turn), unless boxes also prefer the lift of the message that they hold. The other way is to announce every lift and ask its destination. One false refusal would then keep a message from being accepted while that destination is down. Neither was built.
