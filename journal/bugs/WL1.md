# WL1. Once it is told "full", a sender with many streams to a dark section keeps back its other mail

State: fixed.

**Found by.** Someone who was running `make workloads`, on real processes.

**How it showed.** In `partition-no-quorum`, two of the busiest sender's messages between healthy sections took 35 and 32 s, and came only after the healing. The cores had been full until 15 s before they were sent, and were then about half idle.
Most other senders' mail took under 0.1 s. That fits the cause below, but the run kept no trace of its clients, and a second that did, on cores that were never full, passed.
The test shows it with no load: while 20 streams wait for a dark section and four of 25 members say `full`, a new stream is not offered to anyone for 140 s. With 60 streams one such member had the same effect, for 171 s.

**Cause.** A stream that waits for a dark section keeps its place in [the client's window](../../docs/api.md#waiting), and each `waiting` without `full` makes up for that by adding one.
But any member's `full` takes the window back to 1. It then needs as many such words as there are streams, each of which hears one in 20 s, or in the section's rest, and the next `full` undoes them again. The TypeScript client has the same rule.

**Fix.** A stream gives up its place when it is told to wait without `full`, and also after 4 s unless [the section has signed that it is busy](../busy-word.md). Its further calls need no place. Liars that are called first still let only one stream go in each 4 s, until an honest member serves one promptly.

**Test.** `TestStreamsForADarkSectionHoldBackNoOtherThoughSomeMembersSayFull`.

**Cost.** None.

**Tries that failed.** In the Go client, a stream took no place while a member that was at work on it had said `waiting` and not `full`. That cured the test's case. But if the four liars were the first to be called, the streams went one at a time, and the last waited 142 s.
It also failed `TestAStreamThatWaitsForItsDestinationHoldsBackNoOther`, and it lets more calls through to a section that really is full, which was not measured. A whole cure must believe `full` only of more than a third, and has to pass `make collapse`.
