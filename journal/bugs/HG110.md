# HG110. A question about a rank that was lost waits for up to a minute while the section is busy

State: fixed.

**Found by.** A campaign of fresh seeds in the simulator (seed 700446 at 11efa1c0).

**How it showed.** Most of a section lost power while a Go client had asked over a third of its members for a message's rank. They came back, and said that they were busy. The client's other mail went at once, but that message did not leave for over 30 s. Nothing was lost.

**Cause.** While a section is busy, a question that over a third have open waits a minute, since one of those is honest and will answer. A member that has lost power never does, and its connection can stay open.

**Fix.** That wait ends once a call that began later has had an answer. The rule that lets other questions pass a probe already said so, and both now use `overtaken`. The 15 s between calls to a busy section stay. TypeScript has only those.

**Test.** `TestALostQuestionIsPutAgainToABusySectionThatAnswersLaterOnes`. The seed passes too.

**Cost.** At most one more call in 15 s for each such question.
