# EG8. A member can have any number of small packets multiplied by relays

State: fixed. Part of PA13.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Relays widened all of a thousand packets that one member sent at once.

**Cause.** Only the node at which a wide packet starts kept to a credit. A relay cannot tell who started one, and junk would use up a plain limit on an honest bearer.

**Fix.** A relay widens a packet from one bearer only as far as that has credit, and otherwise waits for a copy from a second. Real packets have several bearers past their first hop,
and a node's own have a credit apart. What two members can do together is [LA1](LA1.md).

**Test.** `TestOneMemberCannotSendAnyNumberOfWidePackets`, and `TestJunkThatHonestRelaysBearShutsOutNoRealWidePacket`.

**Cost.** While junk uses up the credit, a question needs two honest relays at each hop, where it needed one. Its widest attempt always has them.
