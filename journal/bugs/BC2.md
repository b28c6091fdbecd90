# BC2. A captured section can seal another for good with receipts that expire

State: open.

**How it showed.** Just before its key expired, a section gave three members of seven in another section a different receipt each, for mail that nobody had. The other four held a message of that stream. At their next handover they sealed, and never agreed on a state.

**Cause.** The fix of [TR2](TR2.md). A receipt under an expired key may erase mail only if over a third report it, and the reports that cannot be joined without it are left out. That always leaves a quorum if the receipts are honest ones. Here it does not. TR2 was worse, since it lost accepted mail to one member with an expired key, so its fix stays.

**Fix.** None was built. Two were weighed, and each cures only a part. To count as a witness every member whose own receipt would erase the same mail fails when a third are given receipts and one more member is dead. To refuse receipts in the last hour of a key's life fails after an outage of that length, and delays honest mail.

**Test.** `TestACapturedSectionCannotStopAnotherWithReceiptsThatExpire`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** Someone who has captured a section, which is beyond what the network is meant to bear, can stop for good any section from which it can send itself a message. The mail there stays on the disks.
