# HX1. A rescue forked a key though the operators' word was true

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** Six of seven members lost power, and three operators ran `rescue --wait`. The six returned before the expiry, behind a partition, and made a key. The survivor was then refounded alone.

**Cause.** The operators' word ends at the drafting. For the time after that, a quorum of the survivors vouched, however few they were. A command that waited signed again on the same word.

**Fix.** Those that vouch must also be in every quorum of the key, and must have decided on no successor. If too few survive, `rescue` drafts nothing, and says from when a person can sign. See [the decision](../second-refoundings.md).

**Test.** `TestATrueWordBeforeTheExpiryForksNoKey` in `model`, `TestAnEarlyOrderForksNoKey/TooFewSurviveToVouch` and `TestTooFewSurvivorsGetNoOrderBeforeTheirKeyHasSettled`.

**Cost.** If under a third survive, operators cannot sign ahead, and must come after the key's expiry. No refounding took effect before that in any case.
