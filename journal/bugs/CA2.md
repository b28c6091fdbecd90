# CA2. New senders' opening questions crowd out the mail

State: open, for a crowd that starts at once.

**Found by.** A tester of the budgets, on real processes and in the simulator at 866a21bc.

**How it showed.** With 100,000 senders, 110 nodes on three cores delivered 112 messages a second in their best 30 s. Offered 1,200 they delivered 76 in the worst.
The lab starts all its senders at time 0, and in the next 30 s there were 16 receipts for 300 messages. [The run](../collapse-attempts.md#ten-times-the-capacity) has the frames.

**Cause.** A new client asks a quorum for its history before it sends, and so before admission. Calls of `Marks` rise with what is offered, to about 2,000 a second, and their polls are six frames in ten. `make flat` shows the same frames when packets have a price.

**Fix.** In part, by [flow control for questions](HG87.md). In the simulator, ten times the capacity now gives 226 receipts a second, after 177 at capacity.
What is left is the start. Each new client gives its late question to nine members, since `Marks` has one answer, and so cannot bring a `Busy` meanwhile. Every member then polls, before any knows that it is loaded.

At d8fe1d91 the test's run has no receipt in its first 10 s, 7 in the next, and 113 a second after 50 s. It has no question about a key, so [proofs](../keys-with-mail.md) play no part.
In the first 20 s, polls and their answers are six frames in ten. One poll by each of 200 members is 9,600 packets, or over 3 s of both cores. So the cure is fewer pollers or no opening question, and not an order among the mail that waits.

[Statements](../statements.md) do not help, since they spare only readers that have started. The first 10 s still have no receipt.

**Test.** `TestFullMachines/OneOffSenders`, in `internal/lab/sim`, passes. `TestACrowdOfClientsThatStartAtOnce` is expected to fail. On real processes, run `lanternet-lab bench workloads/busy-one-off.json` on seven cores.

**Known issue.** When a thousand clients or more start at once on a few sections with no CPU to spare, next to no mail moves for 20 to 30 s. Nothing is lost.
