# AC1. After a moment of load, mail for a section that is down is not accepted

State: fixed.

**Found by.** `make record` at 3acdde80, on cores that were 98% busy.

**How it showed.** In `Backlog`, 40 senders each wait 15 s for the acceptance of 25 messages to a section that has been killed. None of the 1,000 was accepted, so the scenario had no backlog to judge, and failed.

**Cause.** While a section was loaded, `putsOffKeeping` put the second round off for up to a minute, whether the destination was slow or dead. That is [step 8 of the budgets](../budgets.md), which keeps late mail from making more load.
But a section counts as loaded for 20 s after its last signed word, and the outage begins 5 s after 50 nodes have started.

| Six senders, on four cores that were 60 to 95% busy | Accepted after |
|---|---|
| aae01a19 | 1.7 to 2.7 s |
| 7fd22b22, with 16 senders | Not within 15 s |
| A draft of 3acdde80 that differs only in `lag.go`, four times | Not within 9 s |
| The same, without that rule | 2.7 to 8.7 s |
| With the rule, and the outage 25 s later | 1.1 s |

**Fix.** Load explains a late receipt only while its destination gives other receipts. After 8 s without any, the coordinator runs the second round. The circuit breaker bounds how much mail that is.

**Test.** `TestALoadedSectionAcceptsMailForASectionThatIsDown`, at three lags, through the leader and a follower, for a section that is dead or only lacks its quorum. `make record ONLY=Backlog` is unchanged, and passes.

**Cost.** None that a partition under load shows, which is where the rule had helped. These are simulated receipts a second, in each 10 s from the healing.

| Run | Before | After |
|---|---|---|
| `tipping-cpu.json`, with `00*` cut off from 30 to 50 s | 100, 188, 118, 126 | 124, 165, 132, 113 |
| The same with seed 8 | 135, 158, 114, 103 | 111, 173, 128, 108 |
| `busy-partition.json`, from 100 s | 104, 252, 167, 94; 18 late | 81, 243, 198, 99; 13 late |
