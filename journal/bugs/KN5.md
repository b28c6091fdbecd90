# KN5. Accepted mail can stay stranded in a section that has lost its quorum

State: open.

**Found by.** A review of what the fixes of [PT2](PT2.md), [BK7](BK7.md), [PL1](PL1.md) and [PL2](PL2.md) admit.

**How it showed.** A section accepted mail, changed its key twice without certifying that mail again, and lost its quorum. The mail did not leave, though its destination was healthy.

These parts are known from those files:

- Mail also stays if its recipient is in the stopped section.
- Mail that its source cannot certify again reaches a reader only by a salvage.
- A forger that was given over 768 KiB of a stream can stop that stream.
- A hostile quorum of a section's expired last key can choose between a restored sender's rival messages.

**Cause.** A neighbour certified stranded mail only under the source's last key, or that key's parent.

**Fix.** The part that showed is fixed. A neighbour takes a certificate under any key that was live when the last was born, and under [later ones](HG11.md). The four other parts are open.

No fix is possible for the first without a rescue: a receipt is a quorum's signature of the recipient's section ([KN11](KN11.md)). After a rescue that mail arrives.

Nor is one for the last, short of leaving all such mail stranded. Take a restored sender that has signed two messages for one position. In one history the section accepted the first, and its quorum later certifies the second with the expired key. In the other it accepted the second. If the holders of the first are down, a neighbour sees the same in both.

Nothing new has been tried for the other two.

**Test.** The cases of `TestStrandedMailIsDeliveredAndRead` with old certificates must pass. `TestAnExpiredQuorumCannotChooseBetweenRivals`, in `internal/protocol/core`, is expected to fail.

**Cost.** The quorum of any key of the section's last six hours can now make that choice, and not only those of the last two.
