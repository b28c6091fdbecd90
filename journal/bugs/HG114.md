# HG114. A message that asked twice for its rank waited twice for its identity's other mail

State: fixed.

**Found by.** The simulator: seed 700778 at 11efa1c0 missed P4.

**How it showed.** After a healing at 60 s, a message failed its rank check during a merge under siege. Its first question waited until 80.5 s for the mail of the identity's other clients. The members' ranks differed, so it asked again, and waited until 87.9 s for mail that those clients had sent meanwhile.

**Cause.** The further question used the first one's tally. It has only to show that a quorum lacks the message itself. The rank and the messages that it covers are fixed by the first, so later mail has no bearing on either.

**Fix.** In Go and TypeScript, the further question ignores other streams. With only this change on 11efa1c0, it took 0.2 s, and the seed passed with a receipt at 86.2 s.

**What is left.** The first question must wait for earlier mail, and starts anew under each key. That took 18 s here.

**Test.** `TestAFurtherQuestionAboutARankWaitsForNoLaterMail`, and "a further question about a rank waits only for a member that holds the message itself" in TypeScript.

**Cost.** None.
