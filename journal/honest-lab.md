# A lab that fails as real machines do

The stand-in passed on 32 shared cores, and failed on 25 separate machines. On those only half of the rounds stayed joint with no fault, and a quiet message cost 57 ms against 42.
In one collapse the nodes sent 24,000 frames a second for 19 finished rounds, and nobody could say what those frames were.
So the lab gained machines of their own, with jitter, loss, slow syncs and a price for packets, and it counts work by kind. [The manual](../docs/lab.md#machines) says how.

Two builds appear below. **The tree** is this repository at 36dbc398 or just before. **The prototype** is aae01a19 without the polls, and with a budget of five round trips for batches.
With **the rules** it also has one coordinator for each section, and one owner for each retry. That is the build that sent the 24,000 frames.
Every figure is from one run, on seven cores of a shared 2.1 GHz virtual machine, or from the simulator where it says so.

## What the 24,000 frames were

**They were handovers and searches. The rounds of mail were a ninth of them.** No run on 25 separate machines has been counted by kind, so this is from two stand-ins for it, which both collapsed as it did.

The first is the simulator: the prototype with the rules, the stand-in on 25 machines, `--hardware vm1 --cores 0.82`, since a real machine was full at 82%.

| In a second | Quiet, 60 to 150 s | 200 to 210 s | 260 to 280 s | 280 to 310 s |
|---|---|---|---|---|
| Receipts | 311 | 141 | 90 | 66 |
| Finished rounds | 150 | 44 | 28 | 33 |
| Frames | 11,146 | 14,731 | 19,171 | 17,335 |
| *The real run's rounds and frames* | *133, 10,000* | *104, 16,000 at 190 s* | *28, 21,100* | *20, 23,900* |
| Frames of rounds: `Propose`, `Vote`, `Release` | 7,174 | 2,666 | 2,036 | 2,039 |
| Of handovers, joins and leaves | 232 | 607 | **8,060** | **5,806** |
| of which `Level`, `Ballot` | 114, 36 | 6, 79 | 3,717, 2,981 | 3,043, 2,220 |
| Of searches: `Ask`, `Tell` | 79 | **6,340** | 2,769 | 4,031 |
| of which later attempts, and answers to any | 5, 18 | 2,903, 2,829 | 1,039, 1,082 | 1,700, 1,575 |
| Of copying | 180 | 689 | 1,319 | 993 |
| `Ping`, `Pong`, `Hello` | 874 | 2,145 | 1,712 | 1,734 |
| Ends of handshakes | 17 | 1,541 | 541 | 1,015 |
| Cores for packets, of all that the nodes used | 8.2 of 14.0 | 13.4 of 20.1 | 14.4 of 19.6 | 14.1 of 19.5 |

The second is 300 real processes on six machines, with `vm1`. They fell from 75 receipts a second to 7, and sent 3,990 frames a second for 4.4 rounds, from 210 to 280 s.
Of those, `Ballot` had 642, `Leave` 511, `Join` 393, `Level` 367, answers to searches 271, `SlowDisk` 241, later attempts at searches 239, and `Propose` 140.
The hypervisor withheld about a quarter of the cores during that collapse, so its depth says little. The kinds agree with the simulator's.

What follows for a redesign:

- **Searches come first, and handovers then keep the machines full.** Each is cheap to handle: all ballots took 30 ms a second. They cost through their packets, which loopback hid.
- **Both go from every member to many.** `Level` and `Ballot` go to the whole section. A later attempt at a search goes to several nodes at each hop, and its handshakes probably follow from that.
- **A leaver tells every member again on a timer** (`timer membership.Depart`, 525 frames a second), and a newcomer knocks again, for as long as the handover is late. So a slow handover pays for more frames.
- **A node that waits for a core takes its disk for slow,** and says so to its section. Its syncs of 1 ms took 23 ms at the median.
- None of these is a retry of mail, so no rule on retries of mail bounds them.

## The stand-in on six machines

This is the tree with `vm2`: 300 processes at 75 messages a second. It failed as the 25 real machines of two cores did, with 19,891 receipts of 23,430, of which 2,278 were late.
Once the faults were lifted, every message that had a receipt or had been accepted was read. The other 2,736 had never been accepted. Six machines are too few to lose 4% of them, so that fault did nothing.

| In a second | Quiet | Waves | 210 to 280 s | Partition |
|---|---|---|---|---|
| Receipts | 75 | 56 | 55 | 35 |
| Frames, rounds | 6,882, 77 | 7,374, 37 | 7,569, 32 | 6,315, 35 |
| Retries, takeovers | 0, 0 | 9, 5 | 39, 55 | 87, 95 |
| Ends of handshakes, clients' calls | 1, 149 | 165, 353 | 213, 652 | 227, 801 |
| ms of CPU in all | 4,810 | 5,820 | 5,970 | 5,900 |
| `Propose` and `Release` | 2,438 | 1,469 | 1,302 | 1,334 |
| Outside turns | 1,145 | 1,302 | 1,303 | 1,280 |
| `Fetched`, which stores copies | 116 | **817** | **615** | **477** |
| `Bequest`, and the timer `membership.shed` | | | **394** | **803** |
| Polls | 296 | 264 | 205 | 197 |

With cheap packets it is CPU that fills the machines, and copying tips them over: at 190 s `Fetch` and `Fetched` took 1.9 of the six cores, and `Propose` 0.7.
Later the offers of evicted or split members' mail take over. A `Bequest` cost 2.8 ms, and a run of `shed` 15 ms. Both went on for minutes after the waves.
In the quiet stretch, lists are the largest cost: 660 signature checks for a message, against about 150 with joint rounds.

## The stand-in on 25 machines

Commit 601cc4a8 ran three times with `vm2` on a quiet host of 32 AMD EPYC cores, with 25 of them as machines and the disks in memory. Under 0.1 core was stolen. **All three failed, as the real machines had.**
That build does not yet poll when an idle stream resumes.

| | Run 1 | Run 2 | Run 3 | 25 real machines of two cores, aae01a19 |
|---|---|---|---|---|
| Receipts, of 97,277 | 87,451 | 89,292 | 87,364 | 90,760 of 97,219 |
| Of those, late | 5,509 | 6,421 | 5,993 | 5,949 |
| Quiet p50, p99 (ms) | 868, 2,837 | 786, 2,063 | 763, 2,084 | 711, 1,759 |
| Quiet CPU for a message (ms) | 68 | 63 | 62 | 57 |
| Quiet rounds a second, and their joint share | 316, 44% | 330, 48% | 338, 49% | 351, 50% |
| Receipts a second in the loss, and in the partition | 261, 137 | 242, 160 | 234, 152 | 265, 171 |
| Takeovers a second at the end | 583 | 665 | 673 | 265 |

In each run every message with a receipt was read once and in order, and no accepted message was missing, which the real run could not show.
At 320 s, with 15,000 messages in flight, **searches sent as many frames as rounds did**: 5,600 to 6,500 frames a second of later attempts and 5,200 to 6,300 of answers. Rounds had 9,700 to 11,200, and polls 6,000 to 7,400.
Most CPU was outside turns (8.1 to 8.7 cores), and then in `Propose` (2.8 to 3.9), packets (2.2), `Release` (1.2 to 1.6) and the timer `membership.shed` (0.7 to 1.1).

## Tipping

Receipts a second, with 110 offered and the trigger from 30 to 38 s.

| From | 20 s | 30 s | 40 s | 50 s | 60 s | 70 s | 80 s |
|---|---|---|---|---|---|---|---|
| The prototype, starved | 113 | 25 | 58 | 31 | 25 | 18 | 16 |
| The prototype, slow disks, simulated | 109 | 49 | 146 | 141 | 113 | 106 | 115 |
| The tree, slow disks | 40 | 62 | 40 | 30 | 20 | 15 | 10 |
| The tree, slow disks, simulated | 57 | 82 | 98 | 87 | 96 | 106 | 111 |
| The tree, starved, simulated | 57 | 19 | 53 | 57 | 57 | 43 | 40 |
| The tree, starved, with packets of 100 µs | 111 | 27 | 180 | 110 | 121 | 110 | 112 |

The first row repeats what a script with busy loops had found, so the fault and the price are faithful to that.
**The tree cannot carry this load even before the trigger,** since its polls cost as many packets as its rounds. At 40 messages a second it was 85% busy, and recovered from both triggers within about 30 s.
In the simulator it also recovered from starving at 55 a second, at 80 with packets of 175 µs, and at 110 with 60 µs. A poll that is stuck keeps its mail in the client, which may be a brake by accident. That was not tested.

| In a second, from 80 s | The prototype, starved | The same, before the trigger | The tree, slow disks |
|---|---|---|---|
| Receipts, finished rounds | 16, 38 | 113, 46 | 10, 43 |
| Frames | 3,833 | 3,787 | 4,269 |
| `Propose`, `Vote` | 1,017, 883 | 1,107, 898 | 1,118, 999 |
| `Packet/Parcel` | 286 | 165 | 308 |
| Next largest | `Release` 287, searches 338 | `Pong` 376, `Ping` 344 | Polls 646 |
| Retries, takeovers | 44, 99 | 0, 0 | 55, 88 |
| Ends of handshakes, clients' calls | 430, 541 | 90, 126 | 322, 997 |
| ms of CPU for packets | 3,905 | 2,947 | 4,236 |

So this collapse is another one than the stand-in's. The frames and the rounds are as many as before, but the rounds bring almost no receipts. The added packets are those of handshakes and calls.

Two runs on real processes are missing: the prototype with slow disks, and the tree starved. The hypervisor withheld most of the cores at each attempt.
It was not yet recorded in the tree's run with slow disks, though that run's frames for each core look normal.
The simulator seems kinder than real processes once a network is overloaded, by the two rows for that trigger. So `make tipping` stays on real processes.

## The gates

| Gate | The tree |
|---|---|
| `make tipping` | The tree is overloaded before the trigger, as above. |
| `make heal` | All 1,019 arrive, but 103 in the first minute, of the 150 demanded. |
| `make flat`, free packets | 102 receipts a second in the worst 30 s, and 162 in the best. That is 7,917 in the minute, where it was 12,968 while the simulator left the polls out. |
| `make flat`, packets of 350 µs | **No receipt at all.** About 3,300 calls a second from clients take both cores. |

Since f5a9cfc6 a client also polls when it resumes an idle stream, which took a message from 102 frames to 115. Soon after it `make heal` had 27 in the first minute, and `make flat` 95 and 159. That was not bisected.

With the polls, the simulator counts 102 frames, 1.07 rounds and 21 syncs for a message. Real processes had 105, 1.09 and 21.

## Fitting the profiles

The real machines of two cores had a median of 711 ms, a p99 of 1,759, half of their rounds joint, and 1.36 times the CPU of loopback. These rows are simulated, on six machines, with packets of 20 µs.

| Jitter (ms), loss, sync (ms) | p50 | p99 | Joint | CPU (ms) |
|---|---|---|---|---|
| 0, 0, 0 | 631 | 740 | 100% | 34 |
| 12, 0.2%, 1 | 826 | 1,028 | 46% | 44 |
| 2, 0.2%, 10 | 704 | 1,059 | 55% | 42 |
| 2, 0.5%, 1 | 697 | 1,008 | 50% | 42 |
| 2, 1%, 1 | 719 | 1,080 | 33% | 45 |
| 2, 2%, 1 | 810 | 1,345 | 11% | 49 |

Jitter was the first guess. On real processes, with packets of 60 µs and syncs of 2 ms, 8 ms left 73% joint, and 20 ms left 60% at a median of 1,158 ms, which is far too slow. It takes rare, long delays, so `vm2` has a loss of 0.4%.
On real processes that gave 810, 1,577, 51% joint and 64 ms, where plain pinning gave 644, 894, 99% and 38 ms. So the profile is somewhat harsher than the machines were.
Slow syncs fit as well as loss does. **The fit does not say which the real machines had.** Their next run will, since it records the lengths of syncs.

## Choices

- **A hook in the protocol, and the meter outside it.** A wrapper around the machine cannot tell the messages of a frame apart, or one timer from another. A counter at each place of interest must be written again for each question.
  The hook is one test for nil. The meter reads the process's clock at each change of subject, which takes 0.35 µs, and its books 0.12. That is about 560 times for a message, or 0.26 ms.
- **The price of a packet is spun by the process's CPU clock,** so it needs no calibration. At first a spin took in the work of goroutines that preempted it, and a turn took in their spins. Now long steps do not count, and the meter's clock leaves spins out.
- **Packets are free before time 0.** With the price, 400 nodes took 35 s to start, and began the run overloaded.
- **A strain excuses no late mail.** It stops no node, so it is not an outage.
- **Hosts that share a run always wait for the recovery,** since none can know that another has failed. That costs a passing run four minutes, and `--recovery 0` saves them.
- **A limit of the lab excuses a failure only if it came first.** Clients retry in a collapse, so the generator often fills afterwards.
- **Stolen time was found by accident.** The nodes seemed to use 5.2 cores of six machines that were at most 77% busy. Linux had counted the hypervisor's share as the nodes' CPU time. It is now a column, and a limit.

## What is still not real

Applications run apart from a lone host's machines, and share their guides. Bandwidth has no limit, and a lost packet does not shrink TCP's window. Readers keep no list of devices.
The simulator's prices for work are still those of an older build, and its drawn seeds still leave the polls out.

## The storm of 260 machines

[That run](the-climb.md#260-machines) failed with a build that the simulator had passed. The profile `tunnelled` and `workloads/healing-storm.json` were fitted to it, with about the same nodes.
Beyond the nodes, the runner and the hypervisor, a real machine used 0.19, 0.40 and 0.57 cores at 230, 550 and 866 frames a second. That is 0.3 ms at each end of a frame.

| Try | Joint rounds | Median cores, late in the cut | In each 10 s after the heal | Wide questions for a machine, a second, in the last of those |
|---|---|---|---|---|
| **Real, 260 machines** | 95% | 1.43 | 1.82, 1.68, 1.68 | 101 |
| 64 machines, with the old loss of 0.004 | 78% | 0.76 | 0.89, 0.73, 0.73 | None |
| A tenth of that loss, and prices times 2.2 | 96% | 1.07 | 1.31, 1.03, 1.03 | None |
| **128 machines, a hotter recipient, and prices times 3** | 96% | 1.31 | 1.73, 1.73, 1.80 | 105 |

The last row changes several things at once, so it does not show which of them the storm needs. The factor of 3 was tuned until the machines were as busy as the real ones after the loss. It is no measure of a processor.
Delays of first packets were left out, since handshakes were 1% of the real waits.

The report now tells questions apart. In the storm, 98% of the wide ones wanted a census and not a key, and seven in ten were third attempts. Two thirds of the takeovers in the cut came from a nonce that had no answer.
With [the changes to turns](busy-turns.md) and the thriftier batches the same script gave 1.47, 1.25 and 1.12 cores. Each of these is one unjudged run, and the last had 2% stale nodes too.

**Scaled to 256 machines, the script still storms,** at 4119a535. The mail in flight was 10,600 at the heal, and then 9,800, 12,600 and 16,600, with 1.6 cores busy. [The report](healing-storm-256-report.txt) has the questions.
Confirmations of a census trebled, and members took over ever more mail that was only slow. About the same nodes passed on 260 real machines, which had 1.13 cores busy late in the cut, against 1.26 here. So the loop is damped, and not gone.
