# HG2. After a long partition with anchors on both sides, `rescue` cannot be completed

State: fixed.

**Found by.** An independent test of forks and partitions, on real processes, in 3 of 3 runs.

**How it showed.** Four sections were cut into halves for longer than a key lives, with two anchors in each. `rescue.json` went twice round all anchors. Each pair overwrote the other's entries, and no mail crossed.

**Cause.** `Survey.cause` looks at the heads of the operator's own anchor, and `rescueRun.sign` saves only that anchor's findings.

**Fix.** No signatures are gathered for this cause. Each anchor trusts a live key on [its own operator's word](../rescue.md#anchors-that-return), so one run on each side heals the network. The survey asks every anchor which keys it holds, and exits with 7 until enough do.
For the other causes, the file keeps the drafts that a run does not sign.

**Test.** `TestOperatorsFollowTheManual/TheNetworkIsHalved`, with the anchors divided in each way. `TestOpenBugs/HG2` on real processes.

**Cost.** A survey fetches the heads of every anchor.
