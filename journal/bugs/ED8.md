# ED8. Just over a third can make every honest member spin for ever

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Members that were led to round 2^32 - 1 never ended their turn, so their mail could not be salvaged.

**Cause.** The next round wrapped to 0, from which the member caught up again.

**Fix.** The last round does not time out.

**Test.** `TestMembersThatAreLedToTheLastRoundStillTakeTurns`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Nothing was found.
