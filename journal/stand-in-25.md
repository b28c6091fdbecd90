# The stand-in on 25 machines, with budgets for retries

## The questions

The simulator passes the stand-in with `vm2` even for a build that fails on real machines, so it cannot say whether this rung is passed.

1. With budgets for retries, the word that a section is busy, and no polls, do 25 machines of two cores get through the waves, the loss and the partition?
2. What fills real machines, by kind of message? No run on separate machines has been counted so. And are their rounds lists because of lost packets, or of slow syncs?
3. If two cores pass, do 25 machines of one core drain?

4. After run 3: do rarer searches, or round trips that count as lag, let one core drain?
5. Does the pass hold for the last code, at another seed?

## The runs

Each had fresh virtual machines, whose speeds differed by up to three times, with tunnels that use the machines' own cores. None waited for the recovery, so the failures do not show that all mail with a receipt was safe, but for run 1.

| Run | Cores | Build | Seed | Quiet p50, p99 (ms) | Quiet CPU (ms) | Most MiB | Outcome |
|---|---|---|---|---|---|---|---|
| | 2 | aae01a19, earlier | 80127 | 711, 1,759 | 57 | | Failed: 90,760 of 97,219, and 5,949 late |
| 1 | 2 | A draft at step 5 of [the budgets](budgets.md) | 7 | 497, 670 | 42 | 86 | **Failed:** all 97,277, but 17 late |
| 2 | 2 | 61f5ecc9 before its last rebase | 10831 | 492, 644 | 37 | 82 | **Passed:** all 97,400, the slowest in 27 s |
| 3 | 1 | The same | 10831 | | 91 | 84 | **Collapsed** from 10 s: 28,743 of 97,400 |
| 4 | 1 | With a budget for searches, and rarer wide packets | 10832 | | | | **Collapsed:** 52,758 by 340 s, when it was stopped |
| 5 | 1 | That, with [a patch](stand-in-25-trips-as-lag.patch) | 10832 | | | | **Collapsed:** 61,228 by then |
| 6 | 2 | 1808e8bb | 10833 | 517, 818 | 49 | 101 | **Failed:** 97,362 of 97,363, and 1,043 late |

So two cores passed once in three runs, and no run kept every node under 80 MiB. One core does not drain.
Run 6 had slower machines, with 3.2 cores stolen against 1.8. It also had later code, and the two were not told apart. Why one of its messages got no receipt was not traced.

## Two cores

**The evictions after the loss are what is left.** About 30 sections hand over together, 30 s after the machines die.

| Cores at the worst | `Fetched` | `Report` | `Tell` | `Ballot` frames a second |
|---|---|---|---|---|
| Run 1, at 270 s | 3.0 | 3.3 | 1.0 | 4,389 |
| Run 2, at 260 s, with [bounded handovers](handovers-under-load.md) | 3.3 | Under 0.7 | 1.7 | Under 750 |
| Run 6, at 290 s | 1.8 | 0.7 | 0.7 | 1,455 |

In run 6 they were still going on when the partition began. The partition itself costs up to 2,800 ends of handshakes a second, since every member seeks and offers to every dark section.

In the quiet stretch 90 to 98% of rounds were joint, where aae01a19 had half.

## One core

- **A few slow machines start it.** In run 3 one machine was full from 10 s, while the median was a third busy. Too few members lagged for a section to sign that it was busy. Half of the rounds became lists, and the others filled within 20 s.
- **The lag may not see the queue.** Nodes used under half of each core, and the tunnel much of the rest. A frame's wait counts only from its arrival at the socket.
- **Probes and accepted mail keep it down.** Run 3 sent 4,000 to 5,000 frames a second of wide packets, and made 1,000 ends of handshakes. Run 4 cut the first to about 2,000. Late in both, members made 200 to 350 takeovers a second.
- Run 5 counted round trips as lag, and let the word stretch every timeout. It did a sixth better, on other machines, which is within their differences. It would cost the 30 s, and was not kept.

The simulator drains twelve such machines, so it lacks something: its machines are all alike, and packets wait in no queue of their own. Add those before trying again.
