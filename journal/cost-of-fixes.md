# What the fixes have cost a healthy network

## From aae01a19 to e8106869

These ran by turns on one quiet machine of 32 cores, as [the manual](performance-at-626e01b6.md#a-healthy-network) describes. All six runs passed.

| Build | p50 (ms) | p99 (ms) | CPU for a message (ms) | Traffic (kB) |
|---|---|---|---|---|
| aae01a19 | 528, 523, 523 | 748, 733, 726 | 41.0, 37.9, 37.0 | 164 to 166 |
| e8106869 | 589, 589, 589 | 733, 763, 763 | 40.2, 40.7, 42.9 | 168 |

The median is 66 ms higher. By the medians of the runs, p99 is 4% higher and CPU 7%, and the ranges of both overlap. The host withheld some CPU from the first run of aae01a19.
The likely cause is [the poll when an idle stream resumes](turns.md), which took a simulated message from 102 frames to 115. It was not timed alone. The later build's lab also has its meter, at about 0.3 ms a message.

## From 273faac to 8b3ee76

[The fixes](bugs/README.md) since 273faac have made a healthy network slower. These builds ran by turns, in three pairs, on one quiet machine of 32 cores, three times each. The workload was `steady.json` cut to 100 s,
with 400 real processes and default settings. Every answer was checked, and all eighteen runs passed, with all 9,955 messages delivered.

| Build | p50 (ms) | p99 (ms) | CPU for a message (ms) | Syncs | Traffic (kB) | Largest node (MiB) |
|---|---|---|---|---|---|---|
| 273faac, before the fixes | 450, 450, 450 | 502, 512, 528 | 31.1, 29.3, 29.3 | 17 | 173 to 178 | 50 to 52 |
| 895bb05, beside that | 502, 507, 497 | 740, 778, 726 | 41.3, 41.9, 40.0 | 19 | 181 to 182 | 51 to 53 |
| 895bb05, beside the next | 502, 502, 507 | 733, 726, 763 | 42.0, 41.2, 43.5 | 19 | 181 to 183 | 51 to 52 |
| 97ad1a4 | 502, 502, 502 | 726, 740, 733 | 42.1, 40.0, 40.1 | 19 | 188 to 189 | 52 to 54 |
| ef927ff, beside the next | 502, 502, 502 | 733, 740, 733 | 41.8, 39.4, 39.4 | 19 | 188 to 190 | 52 to 54 |
| 8b3ee76 | 502, 502, 502 | 726, 740, 733 | 41.1, 40.9, 39.9 | 19 | 187 to 190 | 52 |

**The median is an eighth higher than before the fixes, p99 over two fifths higher, and CPU about 1.4 times what it was.** Nearly all of that came by 895bb05, and it has not been traced to single fixes. The later ones, up to 97ad1a4, added 3% of traffic, and those up to 8b3ee76 nothing that these runs show.

```
make build && BIN=$PWD/bin speed/measure.py steady duration_s=100    # in a checkout of each commit, by turns
```
