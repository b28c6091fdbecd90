# WX38. Clocks that differ misplace a job that is retried while no queue runs

State: open.

**Found by.** An independent test of the work queue.

**How it showed.** With job 1 dead, 2 and 3 waiting at the retry, and 4 sent after it, the next queue ran 1, 2, 3, 4 or 2, 3, 4, 1, in Go and TypeScript.

**Cause.** A group's line was in the order of reading. The copy comes from the identity itself, and a reader keeps no order between senders.

**Fix.** That case is cured. A queue lists its mailbox as it starts. If its own identity has mail there, it lends nothing until it has read what was listed, or 5 s pass without any. It then places each retried job by the times in the ranks. A running queue goes by arrival, which needs no clock, but see [RY3](RY3.md).

**Left to try.** The sender's clock is compared with that of whoever retries, and a rank that was asked for tells no time. A retry could note the sender's highest rank in the Origin instead, which changes the envelope. A backlog beyond the queue's 256 MiB is placed only as far as it fits.

**Test.** `TestARetriedJobKeepsItsPlaceInABacklog`, and its TypeScript twin. `TestARetriedJobKeepsItsPlaceThoughClocksDiffer` is expected to fail.

**Cost.** One listing at each queue's start. An identity that sends jobs to itself reads its backlog before it works.
