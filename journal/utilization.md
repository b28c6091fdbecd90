# Batches that follow utilization, and what else a message costs

**Decision.** A batch waits as long as a target for the receipt allows, and the target grows with the median voter's utilization. [The protocol](../docs/peer-protocol.md#5-flow-control) has the rule.
It adds one input, one byte to a vote, a flag to a ping and a timestamp to a write. It adds no timer or kind of message. The lag stays, since a container's quota or a stalled process shows in nothing else.

## The problem

Rounds grew only with the lag, which is under 5 ms until a machine is about 85% full. So real machines ran one round for each message, and had no room for a handover.

## Which signal

| Signal | |
|---|---|
| A lower threshold for the lag | Waking an idle virtual core takes about as long as the mean wait on one that is half busy. Not built. |
| A round's time beyond its best | Jitter on a long path is larger than that wait. Not built. |
| The kernel's accounts of the allowed CPUs | Chosen. A read takes 80 µs on 32 cores, once in 2 s. |

**A wrong guess:** work of low priority was counted as idle. The lab runs its nodes at low priority, so the first real run saw little of its own load. A volunteer would do the same.

## What each step gained

The simulator ran the stand-in's first minute on 25 uneven machines of 0.9 cores, at 350 µs a packet, with signatures and lists priced by hand as on real processes. Each is one run, and the time of a collapse varies much.
Its tunnel then had no priority, which is harsher than real machines proved to be.

| Each on top of the last | Rounds a second at 150 messages | Checks a second then | Outcome |
|---|---|---|---|
| None | 183, as it collapsed | 56,290 | Collapsed at 20 s |
| A target of 800 ms when CPU is scarce | 101 | 30,890 | Collapsed at 40 s |
| One more try before a list, and spares as signers | 102 | 18,704 | Collapsed at 30 s |
| A frame's delay on its way counts as lag on a full machine | 104 | 18,462 | 8,600 frames a second at the full rate, and no mail late through all the faults |

On real machines of one core, rounds fell from 310 a second to 122, and frames for a message from 51 to 30. With 800 ms the quiet p99 was over 1 s on poor machines of two cores, so the target became 680 ms, and more only beyond 45%. It was [then lowered](#a-machine-that-is-half-idle), which lost, and [is now higher](#room-comes-first).

**The timestamps were taken out, and put back.** On real machines only one frame in 300 was held up unseen for 150 ms, and only at machines whose lag was high anyway. One real run without them held as well as any.
But the simulator collapses without them, to 7 receipts a second, once packets alone fill one machine. They count only from 85%, since a fellow can feign a delay. A median over all fellows would need no such limit, but after an outage every connection delivers old frames at once.

## A machine that is half idle

**This rule lost on real machines, and is gone.** Only the hypervisor's share is still left out.

On [100 machines](where-the-time-goes.md#on-100-machines) that were 51% busy, the rule aimed at 757 ms, and p99 was 1,049. A message's last batch uses up all its slack, so p99 is the target and whatever goes wrong after that.
The largest such thing was a straggler: 90 ms of grace, and then a second round for the joint signature.

The simulator ran 400 nodes at the stand-in's load for 70 s, without churn. Its machines had two cores for 100 nodes, 3 ms of jitter, a loss of 0.05% and 130 µs a packet, and were 36 to 40% busy.
To stand for real machines, the old rule's second ramp began 15 points early. Each row is one run.

| | p50 (ms) | p99 | CPU (ms) | Frames | Joint |
|---|---|---|---|---|---|
| The old rule | 670 | 949 | 27.9 | 30 | 98% |
| The new one, with a target of 640 ms | 631 | 786 | 30.2 | 34 | 97% |
| **With 600 ms** | 613 | 748 | 31.3 | 36 | 98% |

**So 200 ms of p99 cost an eighth more CPU.** The aim of a machine that is 35% busy pulls the other way, and no rule meets both. These are the steps, on like machines with 110 µs a packet:

| Each on top of the last | p99 (ms) | CPU (ms) |
|---|---|---|
| The old rule, at 36% | 912 | 27.7 |
| The greater of slack and stretch, and not their sum | 912 | 27.7 |
| A target of 600 ms, and not 680 | 894 | 29.7 |
| A second round for a straggler only above 60%, and not from 28% | 770 | 29.7 |

Three more parts were not measured by themselves.

- **The second ramp** runs from 60% to 75%, and not from 45% to 70%.
- **The hypervisor's share is left out** of both the busy time and the whole. On 100 machines it fell as the load rose, from 12% to 10%, so it is mostly the wait of an idle core to be woken. A machine that is rationed has no idle time, and still reads as full.
- **The grace grows with the peak lag** only where CPU is scarce or work waits. One long wait would otherwise lengthen it for seconds.

Full machines are as they were. `make flat` had 45 and 198 receipts a second in its worst 30 s, against 42 and 205. At five seeds `make heal` had 0, 0, 170, 212 and 236 receipts in its first minute, against 0, 0, 57, 144 and 268, so it now takes the worst of three.

**It fails on fuller machines.** At 300 µs a packet, which the node pays itself, they were 51 to 58% busy on average and the slowest over 60%. The old rule's p99 was 1,028 and 1,170 ms, and the new one's 1,008.
Halving the grace gave 988 and 1,414 there, so it stayed. `vm2` loses 0.4% of its packets, which alone gives a p99 of 770 to 800 ms on idle machines, and 91% of joint rounds where real ones now have 99%.

## Room comes first

That rule then ran on 260 machines, and [the stand-in failed](the-climb.md). It was worse in the quiet stretch too, even in the p99 for which it had paid.

| Quiet | 100 machines, the old rule | 260 machines, the prompt one |
|---|---|---|
| p50, p99 (ms) | 704, 1,049 | 644, 1,331 |
| Rounds and frames for a message | 0.46, 33 | 0.76, 44 |
| CPU for a message (ms) | 35 | 44 |
| Waits for a CPU, in the slowest 1% | 7% | 28% |

Our mistakes:

- **We tuned it on the simulated machines where it won,** and set aside the run with 300 µs a packet, where it did not. Real ones are like the latter. A frame costs their tunnels 0.7 ms, and the slowest tenth are twice as busy as the median. So more rounds filled those, and their waits became the p99.
- **`Scarce` had other callers.** To move it from 28% to 60% also switched off the withheld offers, and the dropping of offers that are under way, on most machines. Both guard the healing.

Now the target is 600 ms at 30% busy, and 1 s from 40%. `Scarce` holds from 25%, and slack and stretch add up again. This is the simulator's `tunnelled` hardware, with 8 machines for 50 s, and one run each:

| | p50 (ms) | p99 | Rounds | Frames | Busy |
|---|---|---|---|---|---|
| The prompt rule, with the outbox's two thirds | 631 | 859 | 0.69 | 36 | 57% |
| **Now** | 851 | 1,194 | 0.32 | 22 | 44% |

260 machines then passed, with this and other changes. When quiet they were 41% busy, a message took 0.34 rounds, 29 frames and 35 ms, and p50 and p99 were 802 and 1,170 ms.
So such machines miss the p99 of 800 ms by rule.

**The outbox may use two thirds of the slack,** and not half, since what it leaves goes to the inbox. A model of 40 sections with 220 ms of slack gave 0.683 rounds a message for a half, 0.662 for 0.6, 0.650 for 0.7 and 0.655 for all.
On real processes rounds fell from 22.1 a second to 20.8. It gets at most 350 ms, because members take a leader for late after about 650.

**Not built: batches of 2 s where a third of the voters are over 80% busy.** Only the leader sees the votes. Its members would find it late, and take their turns after 5 s, which a receipt of 2 s and an unhurried release just reach.
A hostile third could also give that word. The lag already lengthens batches by up to 2.3 s, and the timeouts with them. In the failed healing it was questions that filled the machines, and rounds had already fallen by a quarter.

## The certificate under jitter

A list costs each member of each far section about 20 checks, or some 17 ms for one message's certificate (calculated). That is more than a round, and is how a few slow machines filled all the others.

| Option | |
|---|---|
| A list after a short grace | Kept while there is CPU to spare, since it is the fastest. |
| One more round without the straggler, shared with the next batch | Chosen while CPU is scarce. On real machines 99% of quiet rounds are joint, where aae01a19 had half. |
| Plain lists always | About 1,200 checks for a message in place of 120 (calculated). |
| A joint signature that names its absentees' commitments | It needs a proof that nobody has published, and a new format. Not built. |
| BLS, which needs no fixed signers | A pairing takes over a millisecond, and 60 members check a certificate for each message. Not built. |

## Smaller savings

These are shares of a node's CPU in profiles of 100 and 200 real nodes, before and after. The second had more readers, so they are rough. None was timed by itself.

| | Before | After |
|---|---|---|
| Reads of the store, with a filter of boxes in front | 6.6% | 1.3% |
| Masks of shares, from SHA-256 with no reduction | 3.7% | 1.2% |
| Ranks in releases, checked in the frame's batch with acknowledgements | 1.8% | Under 0.8% |

A proposal is also vetted once and not twice, a box's name is hashed once, and an idle node looks at its disk every 10 s and not every 2.

**Not built:** inbox voters still check the sender's signature. A hash of it could ride as a sibling in the batch's tree, with no new format, and save about 1 ms. But a captured source could then store letters that stop their readers.

## What stands between this and the targets

[The figures](../docs/performance.md) miss the targets for `steady.json`: 0.5 of aae01a19's CPU, 50 frames, a p99 of 500 ms, and 0.4 of its clients' CPU. With CPU to spare a message still has a round to itself, and the profile is flat.

| Share of 31 ms | |
|---|---|
| Checking 135 signatures | 20% |
| Nonces, shares and plain votes | 12% |
| System calls | 13% |
| Allocation and collection | 12% |
| Applying updates to boxes | 9% |
| The scheduler | 7% |
| Decoding frames | 4% |

The rows overlap a little. Each member wakes with cold caches for a few hundred microseconds of work, so halving the frames saved far less than half.
Shares without plain votes would save 2%, and were not built. Half needs fewer rounds, which costs p99, or fewer members that check each message. The clients' CPU was not worked on.
