# DB3. A member that a merge makes a reserve never hands back mail that the root lacks

State: fixed.

**Found by.** The developer who was attacking the fixes of [EX3](EX3.md) and [OD2](OD2.md).

**How it showed.** As in [OD2](OD2.md), but the section merged before the source had answered, and had no seat for the holder. Its mail, which had a receipt, never came back. Drawn faults found it too, with no attacker.

**Cause.** Only a member asked the source, only an evicted member offered its mail, and nobody copies from a reserve.

**Fix.** A node offers its mail to each heir of a key that it sat under, unless it has a seat there.

**Test.** `TestAMemberThatBecomesAReserveHandsOnMailThatTheRootLacks` and `TestGenuineMailOutlastsItsQuarantine`, in `internal/protocol/core`.

**Cost.** Such a reserve, if it has not seen the closing state cover its own, has its state compared by the members once or twice.
