# AW4. After a power loss a client counted on its calls to the dead

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Campaign seeds 2096 and 6878 missed P4's 30 s: the client called liars one at a time, for up to 20 s each. They have drawn other runs since.

**Cause.** A member that loses power breaks no connection. So its call passed for open, and its word to wait for good.

**Fix.** Both clients ping the members whose calls have waited 3 s, and do not count one that fails to answer.

**Test.** `TestAClientDoesNotCountOnMembersThatHaveLostPower`, and "it does not count on members that have lost power" in TypeScript.

**Cost.** A ping every 3 s to each such member, for all streams together. In Go that slows down as the wait goes on: see [RC3](RC3.md). An outage that is over between two pings goes unnoticed until the connection breaks.

**Attacked.** Only read, and no attack was run. A member that answers pings but does nothing counts as one of the hostile third.
