# RC1. On machines with no CPU to spare, lateness made more work, and a backlog did not drain

State: fixed. It was what was left of [CO1](CO1.md), of [RC3](RC3.md) and of K28. The sags that remain are [CR1](CR1.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `collapse-kill` on two cores had delivered 1,996 of 14,844 messages after 200 s, at 1 to 20 a second, with the cores full. On three it did so whenever the host's other cores were busy enough.
In the simulator, on 0.1 of a core for 50 nodes, a backlog of 950 had not drained four minutes after a healing.

**Cause.** Every wait had a limit, so some machine was always too slow for it, and what was then repeated made the rest later. [Counters](../flow-control.md#backoff) showed these loops.

- Members overruled their leaders, took mail over and repeated rounds and polls, until 100 coordinated in 8 sections. One that had led for a moment went on serving its whole backlog.
- Each member that a waiting client had called polled for the same question. That took a third of the CPU for the first minute.
- A handover that was late had each member copy each, before the seal and again after it. A starved member timed the copying by its own lag, and was then evicted for its silence.
- Waiting clients all called the same third of the members, and starved just enough to deny a quorum: [CR2](CR2.md).
- With batches of 2.3 s, a leader at its least window of 12 carried under three messages a second, however much CPU that left.

**Fix.** A node whose lag has passed 120 ms has a [backoff](../../docs/peer-protocol.md#5-flow-control), which grows with the time for which it stays busy, up to a minute. It adds that to each wait before it repeats anything or does another's work, and asks its clients for as much rest.
A real failure leaves the machine idle, which ends the backoff within seconds. A former leader gives up its backlog, unused credit lapses, and a question is left to the first member that polls for it.
On strained machines members copy each other only for a heavy difference, the first leader after the seal has longer, and each later one longer than the last. Sealed members remember the strain, since they are idle while their leaders starve. A turn begins small once a member is loaded. The least window is 36.

**Test.** `internal/protocol/core/backoff_test.go`, `internal/protocol/load/backoff_test.go`, `TestABacklogDrainsOnAMachineOfAnySize` in the simulator, and `make collapse`. [The runs](../flow-control.md#backoff) are in the journal.

**Cost.** None on calm machines. While machines are swamped, a hostile or dead leader can hold mail for up to a minute longer, and a silent node is evicted as much later. The backoff outlasts the overload by about 10 s on a machine that goes idle, and by a minute or two on one that stays at a lag of 20 ms.
On strained machines each hostile leader adds up to 9 s to a handover's pause, and up to 6 MiB from each member may be left to copy in it. A question whose first member lies waits one timeout more there.

**Attacked.** Timers that had been set by the backoff outlasted it: see [CR3](CR3.md).

**Tries that failed.** A backoff that began on any strained machine let one hostile leader hold mail for 80 s on machines that could carry it, and failed 14 tests. One that spared the first overruling and the first takeover kept those tests, but had 55 coordinators and half the goodput.
To overrule nothing while too few members answer their probes came too late in a partition: 113 coordinated all the same.
Earlier: taking the pause out of the 16 s that a leader has, and a further call every 160 s in place of 20.

**Attacked.** A tester found [CR3](CR3.md).
