# WA46. Acknowledged mail stays in the mailbox while lost mail is coming back

State: open.

**Found by.** An independent test of the fixes of rollbacks, on real processes, in 4 of 4 runs.

**How it showed.** A gateway acknowledged seven letters soon after a disk with lost mail had returned. Two were still served to another reader 30 s later.

**Cause.** This is from reading the code. It is a guess: the other members lack the later letters, so they cannot take that acknowledgement.

**Fix.** None has been tried. One idea: also sign the position that those members have.

**Test.** None yet: see [KN16](KN16.md).
