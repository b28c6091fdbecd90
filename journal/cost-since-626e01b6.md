# What the fixes since 626e01b6 cost

Each pair of builds ran by turns, three times each, on an idle machine of 32 cores (AMD EPYC). All runs are given, in their order.

## For a message

`speed/measure.py steady duration_s=30 'churn=[]'` has 400 nodes and 100 messages a second, with round trips of up to 220 ms.

| Change | Builds | CPU, in ms | p99, in ms |
|---|---|---|---|
| [No raw calls for the log](bugs/HG50.md) | baa1d0bb | 33.9, 32.4, 35.7 | 555, 544, 555 |
| | With the change | 39.9, 42.3, 41.2 | 549, 549, 560 |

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

So a single message costs 9 ms more at the gateway and in TypeScript, and many cost about the same. Go's single messages ran first, and in one run of each build took nine times as long. That was not traced.
