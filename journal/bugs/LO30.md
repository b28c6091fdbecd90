# LO30. After the upgrade a gateway's 200 becomes 410, if a founder has left

State: fixed. The fix of [HO1](HO1.md) caused it.

**Found by.** An independent test of that fix, on real processes.

**How it showed.** A founder that had signed a receipt left, and all nodes were upgraded. A gateway that had lost its state then called that message's outcome unknown.

**Cause.** Members served the stored founder's sum as it was, so the client needed a proof from every founder that had signed.

**Fix.** A member has the destination sign again, and answers with that receipt.

**Test.** `TestAStoredFoundersSumIsSignedAgainForAClient`.

**Cost.** One round at the destination for each member that is asked for such a receipt.
