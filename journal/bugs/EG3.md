# EG3. A section in which nobody has a neighbour's census never gets it

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** After all members had dropped it (see EG1), their mail for that neighbour was accepted and never delivered.

**Cause.** They asked each other, or by relays for which they had no addresses, and never the members of that neighbour who greeted them.

**Fix.** A node that knows no address in a followed section asks the member of it that says hello.

**Test.** `TestAWarySectionDropsOnlyWhatItCanAskForAgain`.

**Cost.** None.
