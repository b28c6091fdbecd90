# HG85. A webhook's retry waits minutes behind other senders' letters on which it hangs

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** A webhook hung on three senders' letters, and answered a fourth's with 500 once. With one worker that letter came again after 180 s. With eight workers and 20 such senders it took 148 s.

**Cause.** Failed letters went in the order in which they were due. Those that hang are always overdue, so a new failure stood behind all of them.

**Fix.** A letter whose failed calls have taken under a second in all goes before the others (now in `clientcore/jobs_turns.go`). A single worker's rest after a slow failure does not hold it back.
It can still wait for a call that is under way. Slower failures wait their turn, since a first fix that ranked all by their time [starved them](HG98.md).

**Test.** `TestARetryWaitsForAtMostOneCallThatHangs`, for 1, 2 and 8 workers, with the failure at each second of the others' cycle.

**Cost.** Each letter that fails quickly can put the slow ones off by a second and one call.
