# Spacing a coordinator's rounds

**Decision.** Four rounds may be open at once, as before. A fifth follows an eighth of a round after the last, and a sixth a quarter. It adds two constants, and no timer or message.

## The problem

We took followers and churn out of `steady.json`, to see what else sets its p99: 3,000 even senders and recipients, for 50 s. On 400 real processes p99 was still 517 to 549 ms, where the limit is 470.
A leader there opens about nine rounds a second, each for 150 ms. By chance four are open for one request in 30, which then waits for up to a whole round. A message passes two leaders, so that is inside the slowest 1%.

## Options

The simulator ran that workload with 200 nodes for 70 s, once each, at one seed.

| | p99 (ms) | Worst 10 s | CPU (ms) | Frames |
|---|---|---|---|---|
| Four rounds, then none | 502 | 523 | 28.0 | 52.1 |
| The same, and no proposal is held for a near voter | 507 | 523 | 29.4 | 60.8 |
| Eight rounds, then none | 492 | 492 | 28.1 | 52.2 |
| **Four, and two more at intervals** | 492 | 492 | 28.1 | 52.1 |

Holding proposals was our first suspect, and costs nothing. Eight rounds would double those of a busy section.
With intervals a busy section settles at about 4.7 open rounds, and they no longer leave in a bunch. One that took 400 messages a second had a fifth more rounds and 1% more CPU, and its p50 fell from 533 ms to 473.

## Huge pages, again

The same runs on real processes compared [the patch for huge pages](waking.md#huge-pages), by turns. Without it a message took 54, 32 and 37 ms of CPU, and with it 37, 34 and 40. No gain shows in that noise, so it stays a patch.
In the run of 54 ms the hypervisor withheld over half of the cores, and p99 was 1.3 s.

## With the other changes of that day

400 real processes ran `steady.json` for 50 s, with one join, one leave and one crash. Each pair ran by turns with new seeds, on a busy host, and every run passed.

| Build | p50 (ms) | p99 (ms) | CPU for a message (ms) |
|---|---|---|---|
| c2308029 | 478, 478, 492 | 794, 794, 921 | 40.6, 38.4, 41.3 |
| 399a55bc: spacing, and [followers' guesses](followers.md) | 483, 473, 483 | 719, 704, 711 | 40.9, 38.0, 41.1 |
| 252d2197 | 664, 711, 638 | 2,104, 1,982, 1,593 | 53.5, 53.9, 52.8 |
| 5338a501: also [a shorter pause](the-pause.md) | 478, 492, 483 | 601, 748, 577 | 39.8, 42.7, 42.0 |
| 252d2197, for 120 s | 726, 650, 657 | 1,428, 968, 1,070 | 57.4, 49.8, 51.3 |
| 1bdee560, for 120 s | 483, 473, 555 | 572, 512, 859 | 40.2, 38.1, 42.4 |

The host withheld about five cores in the run of 1,428 ms, and in that of 859 ms.
Counts of churn round up, so the earlier runs that asked for two joins an hour had one too.
In `speed-hot.json` the p99 of 252d2197 was 9.7, 9.6 and 3.8 s, and that of 5fe0b5c7 6.0, 2.7 and 3.5 s. The worst 10 s follow its step to ten times the load, and the last 10 s had 3.4, 1.4 and 2.2 s.
