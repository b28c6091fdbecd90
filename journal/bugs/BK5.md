# BK5. A founder that was only a reserve never joins again once it is evicted with mail

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Simulator seed 20105, with no attacker. A founding reserve's disk was full, it was evicted, and it knocked for ever.

**Cause.** The fix of [OD2](OD2.md). A founder holds its first key whether or not it has a seat, so it offered its mail under that key and waited. Members ignore the offer of a node that did not sit.

**Fix.** It goes by the key's roster, as they do.

**Test.** `TestAFoundingReserveThatIsEvictedWithMailJoinsAgain`, in `internal/protocol/core`.

**Cost.** None.
