# OP11. A member with only its key that has strayed leaves only its second seat

State: fixed. It was what was left beside [DK4](DK4.md), [OP3](OP3.md) and [TT4](TT4.md).

**Found by.** A tester who was attacking those fixes, on real processes: in 13 of 26 tries, with small sections that admit newcomers within seconds.

**How it showed.** Such a member got SIGTERM a few seconds after its start. It exited with 0, and its first section still listed it.

**Cause.** A leaver heeds no other section's call once it has a seat, or has been released from one.

**Fix.** A node that has drawn its address within a key's lifetime, and was not new, visits every section before it says that it has left. It gives notice wherever it is listed. See [CH3](CH3.md).

**Test.** `TestAMemberWithOnlyItsKeyThatHasStrayedLeavesBothSeats`.
