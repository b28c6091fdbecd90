# HG118. Full disks can stay full for two minutes after mail is read bit by bit

State: open.

**Found by.** An independent test of the fix of [HG108](HG108.md), on real processes (2 of 2 runs).

**How it showed.** Four disks were full. The recipient read 1.25 MB under each of seven keys, and then the rest. Room came 131 and 135 s later, and `send` exited with 8 meanwhile. With all read at once it took 43 s. Nothing was lost.

**Cause.** `NoteSuccession` counts a handover that frees room, and changes no member, as fruitless. So those back off to one in two minutes.

**Fix.** None has been tried. The backoff is also what keeps a stranger who fills disks from having the key renewed without end.

**Test.** `TestFullDisksHaveRoomSoonAfterMailIsReadBitByBit` is expected to fail.
