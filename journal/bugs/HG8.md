# HG8. On a slow line, one batch of acknowledgements is retried for ever

State: fixed.

**Found by.** An independent test of order and streams, on real processes, in 4 of 4 runs.

**How it showed.** `recv` caught up with 800 streams at 256 kbit/s upstream. It then filled that line for as long as it was watched, and the mailbox did not empty.

**Cause.** `inbox.tell` puts all acknowledgements in one call, which is allowed 1 ms for each and needs 7. The same batch then goes to the next member. A flush, and a count of missed mail, had the same fault: each sent its large question to further members after 1 s.

**Fix.** In both clients a call has at most 256 acknowledgements, and its time grows with its size. So does a quorum read's. A count has two questions on the line at a time. `recv` waits for a flush for as long as that progresses. See [slow lines](../slow-lines.md#many-streams).

**Test.** `TestManyStreamsOnASlowLine/Follow`, in `client`, with `/Flush` and `/Drain`, and `line.test.ts`. `make open-bugs ONLY=HG8` runs [the script](../../internal/livetest/openbugs/scripts/hg8.py).

**Cost.** A backlog takes one round trip for each 256 streams. A silent member costs a full batch 5 s more, and a full flush 6.5 s.
