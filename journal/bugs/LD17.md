# LD17. One anchor that was down, or had been wiped, kept a node from getting its ticket back

State: fixed.

**Found by.** A tester who was attacking LD12, on real processes.

**How it showed.** With one anchor of four stopped, about one in three nodes that had lost `store/` had to earn a new ticket.

**Cause.** An applicant stops once three have signed, and an anchor gave back only what it had signed itself. So it took those very three.

**Fix.** An anchor also signs again for a claim whose certificate it keeps.

**Test.** `TestAnyAnchorThatKeepsATicketHelpsToGiveItBack`.

**Cost.** None.

**Attacked.** A tester attacked it on real processes, and it held, with each anchor down in turn.
