# HG61. On disks whose syncs take a minute a handover never ends

State: fixed.

**Found by.** A review of what [SG1](SG1.md) admits. It was listed as a part of [KN14](KN14.md).

**How it showed.** In the simulator, such a section had no next key after 24 minutes.

**Cause.** A sync counted for at most 10 s in the agreement's timeouts.

**Fix.** A sync counts in full if the one just before it was as slow, so that a single stall does not. What over a third ask for counts in full too, up to 11 hours, since one of them is honest.
What fewer ask for beside dead members keeps a bound, which grows with each round.

| Option | The handover | |
|---|---|---|
| No bound at all | 15 min | One stall, or one liar beside a dead third, could set any timeout. |
| A bound for all that grows with each round | 42 min | |
| The fix | 22 min | |

**Test.** `TestAHandoverEndsOnDisksWhoseSyncsTakeAMinute` and `TestOnlySyncsThatAreSlowInARowCountInFull`.

**Cost.** After over a third have had such syncs during a handover, a hostile leader is waited for as long, until the next key.
