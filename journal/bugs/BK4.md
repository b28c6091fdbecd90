# BK4. A member that leaves takes with it mail that the root lacks

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** As in [OD2](OD2.md), but the holder's operator had it leave before the source had answered. It said that it had handed over, and exited with the only copy of mail that had a receipt.

**Cause.** Only a member that was evicted, or went to one half of a split, offered its mail.

**Fix.** A leaver does too, and exits once a quorum has it. One that has seen the closing state cover its own, and has set nothing aside, has nothing to offer.

**Test.** `TestAMemberThatLeavesHandsOnMailThatTheRootLacks`, in `internal/protocol/core`.

**Cost.** A leaver that has not seen that takes a few more round trips. One that has mail which its section lacks waits for the source, and `status` says so.
