# DB1. A handover while forged mail is being disowned leaves its section sealed for good

State: fixed.

**Found by.** The developer who was attacking the fixes of [EX3](EX3.md) and [OD2](OD2.md).

**How it showed.** One member planted eight messages under an expired key, and the source held a rival of each. Three members of four had dropped them down to different numbers when the forger fell silent. They sealed, and never agreed on a state.

**Cause.** The fix of [EX3](EX3.md). A member dropped one message with each denial. The head that was left had no evidence and was not the root's, so nobody with less could copy its report, or vote for it.

**Fix.** A member only notes how far the denials have come. It drops the mail in one step, when nothing is left or it has a live certificate for what is.

**Test.** `TestAHandoverInTheMidstOfADenialEnds`, in `internal/protocol/core`.

**Cost.** One more round at the source. A member that restarts begins again from the head.
