# HG85. A webhook's retry waits minutes behind other senders' letters on which it hangs

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** A webhook hung on three senders' letters, and answered a fourth's with 500 once. With one worker that letter came again after 180 s. With eight workers and 20 such senders it took 148 s.

**Cause.** Failed letters went in the order in which they were due. Those that hang are always overdue, so a new failure stood behind all of them.

**Fix.** Of the letters that are due, the one whose failed calls have taken the least time goes first (`retries.go`). A single worker's rest after a slow failure no longer holds back a quick one.
A retry can still wait for a call that is under way, and for letters that have yet to take as much time as its own.

**Test.** `TestARetryWaitsForAtMostOneCallThatHangs`, for 1, 2 and 8 workers, with the failure at each second of the others' cycle.

**Cost.** A letter on which the program has hung for long is tried after others that hang.
