# HG98. A letter on which a webhook has timed out once waits minutes for its retry

State: fixed.

**Found by.** An independent test of the first fix of [HG85](HG85.md), on real processes. That fix, cb2b7ac7, caused it.

**How it showed.** A webhook took 2 s to refuse each of 20 senders, and hung once on another's letter. With two workers that letter came again after 511 s, and before cb2b7ac7 after 38 s.

**Cause.** The letter whose failures had taken the least time always went first. So one timeout put a letter behind all others, until each of those had used 30 s.

**Fix.** Retries go in turn again. A letter skips the queue only while its failures have taken under a second in all.

**Test.** `TestALetterThatHasTimedOutOnceWaitsOneRoundOfTheOthers`.

**Cost.** A letter whose failure took over a second waits for one call for each other slow letter that is due, as it did before cb2b7ac7.
