# FC1. Liars can make honest members look slow, and so put a client's next question off by two minutes

State: fixed. The fix of [RC5](RC5.md) has since removed the rule that it abused.

**Found by.** Someone who was attacking other fixes.

**How it showed.** In an attack on the fix of [RC6](RC6.md), on a fake clock. Two of seven members lied, and a third was away and lost the client's question. A new stream's first message went about 116 s after that member came back. Before that fix it went within 30 s.

**Cause.** A late answer is held against the member that was called, even if that one only passed the question on. Liars keep the questions that others pass to them and answer them all at once. Then over a third seem late, and the client waits for 2 minutes and not 15 s, for as long as its calls to the liars and to one honest member stay open. The Go client closes a connection that has been silent for 45 s, which would end the wait sooner. The test's member keeps its connection. Readers ask in the same way, and the TypeScript client has the same rule.

**Fix.** In both clients, only answers that were not passed on count as late.

**Test.** `TestLiarsCannotPutOffAClientsNextQuestion`, in `client`, and "liars that take … ms cannot put off the next question" in TypeScript.

**Cost.** None.

**Attacked.** In both clients, two liars of seven gave too few words after 0 to 60 s, while the honest members lost every question for up to 50 s. A first form of the new rule failed that, since it kept drawing the liars, who alone had no open call. Now every member has its turn, and the message goes within 30 s.
