# What the fixes since 626e01b6 cost

Each pair of builds ran by turns, three times each, on an idle machine of 32 cores (AMD EPYC). All runs are given, in their order.

## For a message

`speed/measure.py steady duration_s=30 'churn=[]'` has 400 nodes and 100 messages a second, with round trips of up to 220 ms.

| Change | Builds | CPU, in ms | p99, in ms |
|---|---|---|---|
| [No raw calls for the log](bugs/HG50.md) | baa1d0bb | 33.9, 32.4, 35.7 | 555, 544, 555 |
| | With the change | 39.9, 42.3, 41.2 | 549, 549, 560 |
| [A quorum checks every rank](rank-checks.md) | bcab8321 | 39.1, 39.4, 35.3 | 560, 555, 549 |
| | With the change | 48.0, 47.4, 45.0 | 1,742, 1,982, 1,593 |
| All up to e900ac60 | 626e01b6 | 35.0, 29.5, 29.4 | 555, 555, 549 |
| | e900ac60 | 46.6, 45.0, 46.8 | 1,456, 1,318, 1,943 |
| Those, [kept bodies](bugs/KN7.md) and [slow lines](bugs/HG7.md) | 626e01b6 | 35.0, 29.8, 31.5 | 583, 555, 549 |
| | cb65cb7e | 47.4, 47.8, 47.5 | 1,868, 1,886, 1,725 |
| Acceptance under load, hurried handovers, full members and late streams | de02cb6d | 54.7, 50.8, 49.9 | 1,831, 1,531, 1,413 |
| | 69dffdbf | 51.7, 49.9, 48.6 | 1,924, 1,625, 1,963 |
| Late streams, full disks and lost questions | 11efa1c0 | 63.8, 47.5, 48.6 | 3,196, 2,468, 1,963 |
| | 43a0f68c | 48.5, 47.3, 48.6 | 2,063, 1,868, 1,795 |
| **All the fixes** | 626e01b6 | 34.8, 33.5, 31.0 | 566, 555, 555 |
| | 484ab434 | 52.1, 50.3, 47.8 | 2,325, 1,593, 1,561 |

The first run of 11efa1c0 had a busy host, whose virtual cores waited 522 s in all.

Together the fixes cost half as much CPU again, and the first two explain that. The others were timed only together.
The check of ranks takes the p50 from 450 to 640 ms. It takes the p99 to about 770 ms after the first 10 s, and to between 1.7 and 2.8 s in them. That start was not traced. It was worse at 69dffdbf in each pair of runs: 2.4, 2.2 and 2.7 s, against 2.1, 1.8 and 1.7 s.

## Through each interface

`BenchmarkInterfaces` ran with `-messages 3000`, in one section of 25 on loopback.

| | 626e01b6 | baa1d0bb |
|---|---|---|
| One receipt in Go, in ms | 10, 90, 15 | 87, 12, 10 |
| By the commands | 9, 9, 10 | 9, 11, 9 |
| By the gateway | 26, 26, 27 | 36, 36, 33 |
| In TypeScript | 23, 18, 19 | 28, 26, 30 |
| 3,000 receipts in Go, in s | 0.67, 0.64, 0.69 | 0.70, 0.64, 0.67 |
| By the commands | 0.75, 0.74, 0.76 | 0.75, 0.69, 0.76 |
| By the gateway | 1.57, 1.46, 1.41 | 1.56, 1.57, 1.61 |
| In TypeScript | 1.67, 1.51, 1.53 | 1.63, 1.49, 1.56 |

[The manual](../docs/performance.md#the-interfaces) has a later build. Up to baa1d0bb a single message costs 9 ms more at the gateway and in TypeScript, and many cost about the same. Go's single messages ran first, and in one run of each build took nine times as long. That was not traced.
