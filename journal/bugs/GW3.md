# GW3. Two liars of seven could keep a question from the honest members for over 30 s after an outage

State: fixed. It was left by the fix of RC5.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `TestLiarsCannotPutOffAClientsNextQuestion` failed about once in 75 runs.

**Cause.** Each lap of the members was drawn afresh, so the liars could end one and begin the next. And a late answer that was of no use began a pause as long again, so each such turn cost twice what silence did.

**Fix.** In both clients, later laps keep the order of the first, and the pause for a slow answer ends 7 s after the last call.

**Test.** `TestLiarsGetNoTwoTurnsInARowAtAQuestion`, in `client`, which draws at random and failed seven runs of ten before. In TypeScript, "liars get no two turns in a row at a question".

**Cost.** A client asks a slow section again up to twice as often, unless that has asked for rest.
