# WL1. Once it is told "full", a sender with many streams to a dark section keeps back its other mail

State: open.

**Found by.** Someone who was running `make workloads`, on real processes.

**How it showed.** In `partition-no-quorum`, two of the busiest sender's messages between healthy sections took 35 and 32 s, and came only after the healing. The cores had been full until 15 s before they were sent, and were then about half idle.
Most other senders' mail took under 0.1 s. That fits the cause below, but the run kept no trace of its clients, and a second that did, on cores that were never full, passed.
The test shows it with no load: while 20 streams wait for a dark section and four of 25 members say `full`, a new stream is not offered to anyone for 140 s. With 60 streams one such member had the same effect, for 171 s.

**Cause.** A stream that waits for a dark section keeps its place in [the client's window](../../docs/api.md#waiting), and each `waiting` without `full` makes up for that by adding one.
But any member's `full` takes the window back to 1. It then needs as many such words as there are streams, each of which hears one in 20 s, or in the section's rest, and the next `full` undoes them again. The TypeScript client has the same rule.

**Fix.** None.

**Test.** `TestStreamsForADarkSectionHoldBackNoOtherThoughSomeMembersSayFull` is expected to fail.

**Cost.** None.

**Tries that failed.** In the Go client, a stream took no place while a member that was at work on it had said `waiting` and not `full`. That cured the test's case. But if the four liars were the first to be called, the streams went one at a time, and the last waited 142 s.
It also failed `TestAStreamThatWaitsForItsDestinationHoldsBackNoOther`, and it lets more calls through to a section that really is full, which was not measured. A whole cure must believe `full` only of more than a third, and has to pass `make collapse`.

**Known issue.** While a section is unreachable, a client with mail waiting for several recipients there can keep back its mail for healthy sections too, for minutes or until the outage ends. That takes a member of its own section that says it is full, falsely or in an overload. Nothing is lost.
