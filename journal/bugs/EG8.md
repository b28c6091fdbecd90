# EG8. A member can have any number of small packets multiplied by relays

State: open. Part of PA13.

**How it showed.** Relays widened all of a thousand packets that one member sent at once.

**Cause.** Only the node at which a wide packet starts keeps to a credit. A relay cannot tell who started one, and its bearer may be honest.

**Fix.** Not built. A limit for each bearer would let the same junk use up that of honest relays, and so shut out the real questions, which is worse. PA13 bounds the size of each.

**Test.** `TestOneMemberCannotSendAnyNumberOfWidePackets`, which is expected to fail.

**Cost.** None.

**Known issue.** A hostile member can make the nodes on a route carry a few hundred copies of each junk packet that it sends, of up to 128 KiB, which can slow mail there.
