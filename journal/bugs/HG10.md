# HG10. After a rescue that refounds their section, gateways stop sending for a day

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Three of seven members died, and the section was rescued. A running gateway delivered 105 more messages, and then answered only 202, while `/readyz` said 200. It was watched for a minute; the day is from the code.

**Cause.** This is from reading the code. `keyLog.tidy` reads the log again after each 64 KiB. A drain of a refounded section is incomplete for a day, and the log's one keeper repeats it.

**Fix.** None has been tried. One idea: let `tidy` put that reading off, since no claim depends on it.

**Test.** `TestOpenBugs/HG10` is expected to fail. `make open-bugs ONLY=HG10` runs [its script](../../internal/livetest/openbugs/scripts/hg10.py).
