# SD1. Mail is late if members restart beside a hostile third, and must wait for a new key

State: fixed.

**Found by.** The simulator, in seeds 400802 and 401584 at ef927ff, of some 2,800. Four of seeds 900001 to 903000 showed it at de02cb6d: 900642, 900889, 901592 and 902840. In two of those, the quorum lacked only one member that had restarted.

**How it showed.** A message had not arrived 30 s after the last fault.

**Cause.** A member that restarts during a handover, or beside five silent members of 25, signs no mail until the next key. It asked for that key only at its next chores, up to 10 s later. The handover then kept the pace of one during which mail flows:
8 s of copying, a first round of 9 s, 5 s for each further leader before the seal, and 3 s in which an honest leader hoped for more than a renewal.

**Fix.** The member asks after 2.5 s. A handover that such a member waits for is hurried, as one already was that a yielded sibling waits for, and its leader hopes for nothing more. The time that is allowed for each MiB of copying is unchanged.

The table has the seconds from the last restart to the receipt, as the median and the longest. Sections had a hostile third, and 150 ms of latency. The runs with the fix asked after 1 s.

| Who restarts | Order of leaders | Runs | Before | After |
|---|---|---|---|---|
| One of 21, beside silent members | As drawn | 40 | 28, 30 | 12, 15 |
| The same | The hostile first | 10 | 44, 46 | 19, 24 |
| All honest of 25, in a handover, beside liars | As drawn | 40 | 8, 37 | 4, 23 |
| The same | The hostile first | 10 | 32, 51 | 13, 35 |

In that last run the liars kept the members from catching up for 15 s, which is [BJ6](BJ6.md). What hostile leaders in a row still cost is [SD2](SD2.md).

**Test.** `TestMailIsInTimeThoughAllRestartInAHandoverBesideAHostileThird` and `TestMailIsInTimeThoughOneRestartsBesideSilentLeaders`.

**Cost.** A hostile member can ask for a new key four times an hour, and so have those handovers hurried. Members then have 2 s and not 8 to compare their mail before the seal, besides the time for its size.

**Tries that failed.** Members first hurried only if too many said that they were unsure for a quorum. That gained under a second in one seed, and silent members say nothing.
