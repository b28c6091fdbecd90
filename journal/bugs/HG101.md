# HG101. In a full section, a slow member with room takes the lead and slows outgoing mail

State: fixed.

**Found by.** An independent test of the fix of [HG73](HG73.md), on real processes. That fix, d8935d88, caused it.

**How it showed.** Three of four members had full inboxes, and the fourth an uplink of 3 Mbit/s. A file of 2 MiB then took 27 to 52 s to leave the section, and before that fix 0.7 to 2.7 s.

**Cause.** Room came before all else in the choice of a leader, even when too few had room for any parcel to be taken.

**Fix.** Room counts only while a quorum has some. With a full minority the lead still passes to the best member that has room.

**Test.** `TestRoomDecidesTheLeadOnlyWhileAQuorumHasSome`, for each number of full members.

**Cost.** None while all members have room.
