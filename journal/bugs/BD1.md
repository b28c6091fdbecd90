# BD1. Accepted mail stays in a section that has lost its quorum, if the survivors do not restart

State: fixed. It was left over from HA10.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Half of a section was lost while the destination was cut off. The mail never left if its client sent it again, if it was larger than an offer, or if the key had just changed. Nobody was hostile.

**Cause.** In each case a survivor asked for a round for the outbox, which could never end. Its turns passed over an outbox for which it was the coordinator or awaited a round, so the certificate on its disk was not used.

**Fix.** A member that can finish no round carries accepted mail in its turn, whatever it is waiting for.

**Test.** `TestARoundThatCannotEndKeepsNobodyFromCarryingAcceptedMail`.

**Cost.** Some offers are made twice while a section is stalled or sealed.

**Attacked.** 300 random runs in `internal/protocol/core` mixed small and large accepted runs, resends, restarts, a handover and waits of minutes while the destination was cut off, and then lost up to half of the source. All accepted mail arrived within 30 s of the heal. Nobody was hostile in them.
