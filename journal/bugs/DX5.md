# DX5. One member filled its fellows' disks through handovers

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A member with no allowance stored all that the others had turned away. After 15 handovers a fellow that was allowed 4 MiB held 12.5.

**Cause.** The copying before a seal took no heed of the disk, a leader chose reports by what they cost to fetch, and members voted for any closing state.

**Fix.** That copying keeps to the disk's allowance. When room is short, a leader puts last the reports that do not fit, and waits a little for others. A member votes for a state that does not fit only once more than a third of the members have had a turn to lead.

**Test.** `TestOneMemberCannotFillItsFellowsDisks`, with the hostile member in two seats.

**Cost.** In a full section whose members differ by over 768 KiB, a handover takes up to nine more rounds. [RM1](RM1.md) remains.

**Attacked.** With each pair of seven members left full while the others had room again, accepted mail arrived within 3 s, and the next handover took at most 6 s.
