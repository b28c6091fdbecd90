# BC2. A captured section can seal another for good with receipts that expire

State: fixed. [EX2](EX2.md) is what is left.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Just before its key expired, a section gave three members of seven in another section a different receipt each, for mail that nobody had. The other four held a message of that stream. At their next handover they sealed, and never agreed on a state.

**Cause.** The fix of [TR2](TR2.md). A receipt under an expired key may erase mail only if over a third report it, and the reports that cannot be joined without it are left out. That always leaves a quorum if the receipts are honest ones. Here it does not. TR2 was worse, since it lost accepted mail to one member with an expired key, so its fix stays.

**Fix.** [HN2](HN2.md)'s rule. A report's mail may be dropped if over a third of the members have seen any live receipt that goes past it, and reports are left out box by box. With all the members' reports there is then always a state.

**Test.** `TestACapturedSectionCannotStopAnotherWithReceiptsThatExpire`, in `internal/protocol/core`, and `TestAllTheReportsSufficeWhateverTheFarEndHasSigned`, in `model`.

**Cost.** None beyond HN2's.
