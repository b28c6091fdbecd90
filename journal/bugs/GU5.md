# GU5. Mail behind a guess from before a refounding was never checked

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** A guess waited through an outage, and no node saw it. Another client with a faster clock then had a receipt. The first client's next message was read before that one, and was not marked as late.

**Cause.** A client left all that waited behind a guess to the voters' check of that guess. But voters pass a guess from before a refounding unchecked.

**Fix.** A guess stands only for messages whose ranks are at most the clocks' tolerance above its own. A quorum checks the others. Voters pass a guess only if all of that reach is from before the refounding. The client need not know of the refounding, which it may learn of only with its next receipt.

[Every message has its own guess](../followers.md) since, and no guess stands for another.

**Test.** `TestAnOldGuessVouchesForNoLaterMail` in `client`, and `TestVotersCheckAGuessFromJustBeforeARefounding` in `internal/protocol/core`. The first has scripted voters, so no test has a real refounding and a client together.

**Cost.** One question, if mail has waited behind an unseen guess that is over five minutes older.
