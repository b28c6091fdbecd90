# SY1. Members with stores from another address, and their section, wait for each other for good

State: fixed.

**Found by.** A tester of the core, on real processes.

**How it showed.** Just over a third of a section (7 of 21) were restored from backups that were made before a split, when they had addresses in the other half. They stayed `knocking`, and the section had no quorum. The same happened with one such node where the section had just a quorum with it, and between two sections whose restored members had each sat in the other.

**Cause.** A node that had lost its seat with unread mail ignored its fellows' probes until a quorum of each heir had taken that mail. An heir might have no quorum without it.

**Fix.** It goes back at once, even if it has been told to leave, and keeps the mail. What belongs to its section it treats as any member does that adopts a root. The rest it offers to the heirs from its seat, as after a split, and drops only when they have it, also while its section hosts a sibling.
The same now holds for a stray that goes back without being released, which used to drop its host's mail unasked.

**Test.** `TestMembersWithStoresFromAnotherAddressGoBackToAnHeir` and `TestMembersThatAreCalledBackHandOnTheirMailFromThere`, in `internal/protocol/core`.

**Cost.** Such a member keeps the old mail on its disk until its heirs answer, and cannot leave before. It may offer mail again that they have taken already.

**Tries that failed.** The first version forgot at a restart that the node had been called back, and dropped the mail, since the zero time comes back from the disk as 1970.

**Attacked.** A tester attacked it on real processes, and it held through 12 splits and 11 merges.
