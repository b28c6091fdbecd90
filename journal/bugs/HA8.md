# HA8. Requests that can never be admitted keep newcomers out

State: fixed. Part of K25.

**Found by.** The review of 273faac.

**How it showed.** 64 strangers knocked with endpoints that never answered, and a newcomer waited for as long as they went on. One key that showed 8,192 proofs of work closed the door for seven hours.

**Cause.** A full door refused everyone, and so did a full table of spent proofs.

**Fix.** That table went with proofs of work, and where there are tickets a stranger gets no place at the door. On an open network, or with 64 tickets, the first attack still worked. So at a full door a candidate now gives way if it has not answered its probe in 2 s, or its clock is wrong. An attacker with more keys than that can still compete for each place that falls free, and needs a ticket for each.

**Test.** `TestTicketsThatCannotBeAdmittedKeepNoNewcomerOut`, in the simulator.

**Cost.** At a full door, a newcomer that takes over 2 s to answer must knock again.

**Attacked.** Strangers that answer, but ask each member for another address, got round it: see [BH4](BH4.md).
