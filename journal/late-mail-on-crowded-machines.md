# Late mail on crowded machines

**Decision.** While a serving section has late accepted mail for three others, CPUs that are 70% to 85% busy count as a lag of 0 to 50 ms. A leader whose work queues on a full machine gives way, however many have before it.

## The problem

The stand-in [collapsed on 500 machines](the-climb.md#500-machines), and stayed collapsed for five minutes. We had blamed the searches for censuses, and had damped them three times.

`workloads/starved-half.json` shows the collapse in the simulator: half of the machines keep a quarter of their CPU for 17 s. On 64 machines the backlog drains. On 128 or 256 it shrinks for 30 s, and then grows for good.
A dump of every node's state then showed two things.

- **The load control switched itself off.** Its signal is the wait for a CPU, and a kernel runs a follower promptly until its machine is quite full. With the median machine 95% busy, half of the nodes felt no load. Those went back to timeouts of a second and to short batches, and retried all late mail. So the network settled at just full, where its slowest machines never catch up.
- **The late mail was behind a few leaders,** whose work waited for 1 to 5 s on those machines. Most still led 20 s later. A leader could resign only while no demotion was in force, and a second demotion makes the members ignore who is burdened.

The searches were a symptom. With no standby turns at all, which is unsafe, 256 machines still had 39,000 messages in flight 50 s after the fault.

## What was tried

Each figure is one run, of messages in flight. The fault ends at 20 s, and about 1,500 are in flight on 128 calm machines.

| 128 machines | At 30 s | At 50 s | At 70 s | Takeovers a second, in the last 10 s |
|---|---|---|---|---|
| Before | 25,531 | 15,165 | 21,193 | 2,485 |
| Utilization as a lag, from 70% to 90%, whether or not mail is late | 22,273 | 8,689 | 3,818 | 124 |
| That, and swamped leaders give way | 21,917 | 5,156 | 2,461 | 123 |
| Those, from 60% to 80%, with two probes in a turn and not eight | 19,991 | 2,505 | 1,486 | 0 |
| From 70% to 85%, for a minute after a member's own retry, and swamped leaders | 24,623 | 9,822 | | |
| That, with two probes | 24,695 | 9,511 | | |
| That, with eight probes and a lag of up to 30 ms | 25,455 | 12,326 | | |
| From 70% to 85% while any mail is 5 s late, and swamped leaders: the first version | 23,739 | 7,227 | 1,758 | 5 |
| That, but handovers and the signed word go by measured waits alone | 24,378 | 7,590 | 2,120 | 32 |
| That version, with a window that grows by measured waits alone | 23,349 | 7,839 | 1,748 | 58 |
| That, and a loaded leader probes as often as a calm one | 23,589 | 5,714 | 1,443 | 2 |
| The first version with those probes, and timeouts of at most 2.8 s | 25,464 | 11,680 | 9,251 | 642 |
| **Built: only while the section serves, and has late accepted mail for three others** | 24,752 | 10,091 | 5,222 | 306 |

| 256 machines | At 30 s | At 50 s | At 60 s |
|---|---|---|---|
| Before | 53,062 | 41,479 | 45,395 |
| Swamped leaders alone | 53,072 | 37,246 | 43,503 |
| That, and a successor on a machine that is 95% busy declines at once | 56,781 | 49,429 | 55,812 |
| The first version | 49,472 | 23,421 | 20,151 |

- **Moving the leaders alone gains nothing,** which was our first guess. When all machines are full there is nowhere to move to, and each move costs handshakes.
- **The lag needs late mail.** Without that condition, a machine that is busy with something else would add a second to each of two rounds.
- **It counts only the CPUs.** A slow disk is always busy, and one sync serves any amount.
- **Eight probes stay,** since two gained next to nothing, and probes are what exposes a hostile leader.
- These simulated machines are about a quarter busier than the real ones. On 256 of them the first version's backlog fell, but slowly. What was built has not been run there.

[The patch](late-mail-tries.patch) has the dump and the tries, which environment variables select.

## The first version broke P4

It counted any late mail, so an outage on busy cores put a section into overload, and slowed its own recovery. On cores that were 80% to 85% busy with other networks, `make outsider` missed the 30 s in two runs of eight, and `make everyday` in two schedules of 31.
With more frequent probes, or with shorter timeouts, two runs of `outsider` still missed it or had not recovered in time. The build before missed it in one, beside them on a machine that was far overloaded.

The collapse needs many destinations, since each member probes each of them in each turn. So only that case counts now, and a network of up to three sections behaves as before.

We also guessed that the lag had stalled sections [on 500 machines](the-climb.md), by lengthening the timeouts of handovers. The simulator said otherwise: on 64 machines the longest of 127 seals lasted 2.7 s with the longer timeouts. Without them working leaders were deposed, and the longest of 137 lasted 11.4 s.
More frequent probes were left out, since they change small networks too, and did not shorten the slowest mail through a loss and a partition.

## What it costs

A member with such mail is overloaded from about 74% busy on, and its timeout grows to at most 5.6 s. Its turns then promise no time. That was so from 70% on only if over a third of its section had felt a wait.
[P4's 30 s against a hostile third](../docs/security.md) needed machines under 40% busy already.

It adds one reading to the gauge and one value to a ping, and no timer, round or message. A leader's resignation stays, since it also serves a process that is rationed on an idle machine.
