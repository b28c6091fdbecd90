# AC1. After a moment of load, mail for a section that is down is not accepted

State: open.

**Found by.** `make record` at 3acdde80, on cores that were 98% busy.

**How it showed.** In `Backlog`, 40 senders each wait 15 s for the acceptance of 25 messages to a section that has been killed. None of the 1,000 was accepted, so the scenario had no backlog to judge, and failed.

**Cause.** While a section is loaded, `putsOffKeeping` puts the second round off for up to a minute, whether the destination is slow or dead. That is [step 8 of the budgets](../budgets.md), which keeps late mail from making more load.
But a section counts as loaded for 20 s after its last signed word, and the outage begins 5 s after 50 nodes have started.

| Six senders, on four cores that were 60 to 95% busy | Accepted after |
|---|---|
| aae01a19 | 1.7 to 2.7 s |
| 7fd22b22, with 16 senders | Not within 15 s |
| A draft of 3acdde80 that differs only in `lag.go`, four times | Not within 9 s |
| The same, without that rule | 2.7 to 8.7 s |
| With the rule, and the outage 25 s later | 1.1 s |

**Fix.** None has been tried. A destination that gives no receipts at all could be exempt, but that needs `make gates`, since a partition under load is where the rule helps. The scenario is unchanged.

**Test.** `TestALoadedSectionAcceptsMailForASectionThatIsDown`, in `internal/protocol/core`, is expected to fail. `make record ONLY=Backlog` meets it on busy cores.

**Known issue.** While a section is loaded, and for some 20 s afterwards, mail for a section that is down waits up to a minute to be accepted. A sender that has no state and leaves sooner has no promise for it. No accepted mail is lost.
