# KN11. A section that loses over a third of its members for good stops until operators rescue it

State: open.

**Found by.** A review of the limits. [K3](K3.md) had been closed as one, though 9 to 12 of 25 are a minority.

**How it showed.** Twelve of 25 members crashed for good. The other 13 served the mail that they had, and gave no more receipts.

**Cause.** Only a quorum, which is over two thirds, can change the roster.

**Fix.** [A rescue](../rescue.md) is built, and needs people. K3 shows that the survivors cannot safely go on alone. [The register](../register.md) heals it unaided once the key has expired, if the network keeps one and most members are left. Spare voters heal such a section in models, and are not built.

**Test.** `TestASectionGoesOnThatHasLostTwelveOfTwentyFive`, in `internal/lab/sim`, is expected to fail.
