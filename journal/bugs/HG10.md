# HG10. After a rescue that refounds their section, gateways stop sending for a day

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Three of seven members died, and the section was rescued. A running gateway delivered 105 more messages, and then answered only 202, while `/readyz` said 200. It was watched for a minute; the day is from the code.

**Cause.** `keyLog.tidy` reads the log again after each 64 KiB. A drain of a refounded section is incomplete for a day, and the log's one keeper repeats it.

**Fix.** A gateway that has read its log once has every page in memory. So it takes such a drain as whole, unless that brings a page of another copy. While it cannot read its log, `/readyz` answers 503 with the reason.

**Test.** Those of `internal/gateway/refounded_test.go`, and `TestOpenBugs/HG10` on real processes.

**Cost.** A gateway that starts within that day, or whose second copy has written, still waits for the day to end. A claim may then be only on a lost member's disk, and to go on could send its key twice.
