# AW6. One member could call a mailbox empty, or make up its mail

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** With the nearest member hostile, `Mailbox` listed nothing while mail waited, or listed a thousand messages that did not exist.

**Cause.** A listing was one member's word.

**Fix.** Both clients list at a quorum, and give what more than a third of the section agree on.

**Test.** `TestAHostileThirdCannotChangeAListing`, and "a hostile third cannot call a mailbox empty" in TypeScript.

**Cost.** A listing calls every member, and waits while the section has no quorum. Hostile members can still hide mail for the moment in which some honest ones lack it. Only a drain proves that there is none.

**Attacked.** A hostile third with some honest members that lack the mail got round it, and so did old disks: see BB2 and BB1.
