# OP11. A member with only its key that has strayed leaves only its second seat

State: open. It is what is left beside [DK4](DK4.md), [OP3](OP3.md) and [TT4](TT4.md).

**Found by.** A tester who was attacking those fixes, on real processes: in 13 of 26 tries, with small sections that admit newcomers within seconds.

**How it showed.** Such a member got SIGTERM a few seconds after its start. It exited with 0, and its first section still listed it.

**Cause.** A leaver heeds no other section's call once it has a seat, or has been released from one.

**Fix.** None has been tried. A node that starts with nothing could knock only after its fellows have had time to call, which would delay every newcomer by 15 s.

**Test.** `TestAMemberWithOnlyItsKeyThatHasStrayedLeavesBothSeats`, in `internal/core`, is expected to fail.

**Known issue.** In a network without tickets, a member that has lost all but its key, or has a store from another section, can be admitted elsewhere before its fellows call it. If it is then told to leave, it gives notice only there, and to its first section that is a crash. Nothing is lost. No fix has been tried.
