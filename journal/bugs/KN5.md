# KN5. Accepted mail can stay stranded in a section that has lost its quorum

State: open.

**Found by.** A review of what the fixes of [PT2](PT2.md), [BK7](BK7.md), [PL1](PL1.md) and [PL2](PL2.md) admit.

**How it showed.** A section accepted mail, changed its key twice without certifying that mail again, and lost its quorum. The mail did not leave, though its destination was healthy.

These parts are known from those files, and have no expected failure:

- Mail also stays if its recipient is in the stopped section.
- Mail that its source cannot certify again reaches a reader only by a salvage.
- A forger that was given over 768 KiB of a stream can stop that stream.
- A hostile quorum of a section's expired last key can choose between a restored sender's rival messages.

**Cause.** A neighbour certifies stranded mail only under the source's last key, or that key's parent.

**Fix.** None has been tried. [HG11](HG11.md) needs a like change.

**Test.** `TestStrandedMailLeavesThoughItsCertificateIsTwoKeysOld`, in `internal/protocol/core`, is expected to fail.
