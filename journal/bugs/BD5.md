# BD5. After an overload, an idle leader goes on taking seconds for each round

State: fixed. It was one cause of PT3.

**Found by.** Someone who was attacking other fixes.

**How it showed.** In the simulator's overload 12, a leader with no lag took 4 to 5 s for each round, while 130 messages waited for it.

**Cause.** A coordinator holds a proposal back from near members by the time that its farthest voter takes. That time is drawn anew only every 30 s, from up to a minute before. Taken during the overload, it was up to 21 s.

**Fix.** It counts as 500 ms at most, which no distance exceeds.

**Test.** `TestRoundsArePromptAgainAsSoonAsAnOverloadHasEnded`. Over 24 ways of that overload, the mean time to drain went from 31 s to 28 s.

**Cost.** While voters take over 500 ms, fewer proposals share a packet.

**Attacked.** Only read, and no attack was run. The bound is on the hold alone, and the choice of voters does not depend on it.
