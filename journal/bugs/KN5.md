# KN5. The quorum of an expired key could choose between two rival messages

State: fixed.

**Found by.** A review of what the fixes of [PT2](PT2.md), [BK7](BK7.md), [PL1](PL1.md) and [PL2](PL2.md) admit.

**How it showed.** A restored sender had signed two messages for one position, and its section had accepted the first. The section stopped, and its key expired. Whoever held that key then had a neighbour certify the second.

**Cause.** Neighbours certified a stopped section's mail on a certificate under its expired key, though the attacker is assumed to hold every such key.
No check can mend that. If the holders of the first message are down, a neighbour sees the same whichever was accepted.

**Fix.** That path is gone ([the journal](../judge.md#the-neighbour-no-longer-certifies)). No member signs for another section's mail, and no inbox takes new mail with a neighbour's certificate.

This file once held three more parts. Mail for a recipient in the stopped section waits for a rescue, which is [KN11](KN11.md). Mail that its source cannot certify again is in [the limits](../../docs/limits.md#rollbacks). A forger could stop a long stream, which is [LM4](LM4.md).

**Test.** `TestAnExpiredQuorumCannotChooseBetweenRivals`, `TestAnInboxTakesNoNeighboursCertificate` and `TestStrandedMailIsDeliveredAndRead`, in `internal/protocol/core`.

**Cost.** Accepted mail in a section that has lost its quorum used to leave by itself once the key had expired. It now waits for the rescue, which can take effect ten minutes after that ([KN11](KN11.md), [K26](K26.md)).
