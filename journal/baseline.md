# The baseline

The baseline, with and without churn, is commit `98ee0652b6223a369983aa5977d88415d86b1ce2`.

It is the first commit that we tried on a quiet machine, and it comes before any work on speed: certificates are
lists, every member votes in every round, and Pebble syncs its own log. The protocol and its churn were written
together, so one commit serves for both. The protocol came two commits before it, and we did not measure those two.
It has bugs that [were found later](bugs/earlier.md), so it is for measuring against, not for running.

One run of each, on a virtual machine with 32 AMD EPYC cores that ran nothing else. All three passed.

| | smoke.json | steady.json, 60 s without churn | steady.json, whole |
|---|---|---|---|
| Delivered | 234 of 234 | 5,965 of 5,965 | 30,099 of 30,099 |
| To a receipt: p50, p99, max (ms) | 18, 35, 45 | 341, 512, 602 | 348, 704, 2,666 |
| To reading: p99 (ms) | 29 | 380 | 478 |
| CPU for each message (ms) | 110 | 142 | 146 |
| Bytes for each message | 250,000 | 287,000 | 316,000 |
| Frames and syncs for each message | 128, 59 | 127, 59 | 131, 58 |
| Peak memory of a node (MiB) | 37 | 51 | 71 |
| Links made | 0 | 0 | 6 |

In the whole run, 27 of the 30 periods of 10 s had a p99 from 502 to 549 ms. The others had 818, 1,531 and 2,063 ms.
The run without churn was not made for all 300 s.

So latency was near two quorum round trips (490 ms, calculated) from the start, and the work to do was on CPU,
memory, and the pauses under churn. [docs/performance.md](../docs/performance.md) has the comparison.

```
git worktree add --detach ../baseline 98ee0652b622 && (cd ../baseline && go build -o bin/ ./cmd/lanternet-lab)
speed/measure.py steady --lab ../baseline/bin/lanternet-lab
```
