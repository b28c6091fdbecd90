# HG113. After an overload, silent members hold up a question about a rank

State: open.

**Found by.** The simulator: seed 702000 at 11efa1c0 missed P4.

**How it showed.** A section that had been paused signed that it was busy, and was idle again soon after. A message failed its rank check at 45.6 s, and had to wait for another client's mail, which had its receipt at 52.3 s. Three answers and the pauses between them took until 59.7 s. The fourth call went to a silent member, and no other was called until the word ran out at 70.2 s. That one answered in 0.3 s.

**Cause.** While a Go client holds the word that its section is busy, which lasts for 30 s, `allowCall` lets a late question go to further members only every 15 s. With eight silent members in a row, the question reaches an honest one after 36 s.

**What was tried.** Nothing was built. A send waits only 4 s for a silent member, because an honest one says to wait. A question gets no such answer, so an overloaded member looks like a silent one, and a shorter wait would add calls to an overloaded section. A fix needs that answer for `Marks`, and new measurements under overload. TypeScript was not examined.

**Test.** `TestAQuestionReachesAnHonestMemberInTimeAfterAnOverload` is expected to fail.
