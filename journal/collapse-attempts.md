# Attempts to collapse the network once it had budgets

A tester who wrote none of the load control ran each of these once. No run stayed down, but three missed their aim: [CA1](bugs/CA1.md), [CA2](bugs/CA2.md) and what is left of [CR1](bugs/CR1.md).

## On real processes

Each machine is one core, and a packet costs 350 µs. The generator had the rest of seven cores. "Stolen" is the most cores that the hypervisor withheld in any 10 s. Other work shared the host, and at times these cores.

| Run | Commit | Nodes, machines | Stolen | Result |
|---|---|---|---|---|
| `make tipping RATE=80`, starved | 426936eb | 400, 6 | 0.05 | Passed. It was 80% busy, and well again by 60 s. |
| The same, slow disks | 426936eb | 400, 6 | 0.01 | Passed. It was 82% busy, and well again by 50 s. |
| `busy-triggers` | e46f83bb | 310, 6 | 0.09 | **Failed**: 3 of 31,773 were late, by up to 0.5 s. All were read, once and in order. |
| `busy-partition` | 866a21bc | 270, 6 | 0.20 under load, 0.48 after | **Failed**: 2,007 of 14,282 were late. All had receipts. |
| `busy-one-off` | 866a21bc | 110, 3 | 0.00 | **Failed**: 0.67 of its capacity. |
| `busy-flood` | 866a21bc | 110, 3 | 0.00 | Goodput rose with the load. |

A time limit ended the partition's run while its record was checked, and the last two with their backlogs. So those three do not show that mail with a receipt was safe.

### Five triggers

The load is 90 a second, and the median machine 84 to 92% busy.

| At | Trigger | Receipts a second, in each 10 s from then | |
|---|---|---|---|
| 30 s | Five times the load for 10 s | 213, 299, 121 | Drained within 20 s of its end. |
| 60 s | Unplanned: other programs on some cores. A compiler was seen there. | 63, 39, 53 | The slowest receipt took 44 s, and the next outage excused it. |
| 90 s | 98% of the nodes paused for 10 s | 3, 208, 198, 91 | Both backlogs drained within 20 s. |
| 150 s | Syncs of 100 ms for 20 s | 84, 97, 99 | The slowest took 4.5 s. |
| 190 s | A tenth paused for 20 s | 103, 91, 98 | The slowest took 16 s. |
| 270 s | A tenth killed | 89, 86, 92, 87, **28, 31, 47** | Eight keys changed from 310 s on. The load ended at 320 s, so recovery under load was not seen. |

At 310 s the frames in a second were `Propose` 359, `Vote` 296, `Marked` 214 and `Ballot` 183, and at 320 s `Pong` led with 459. `Fetched` took 431 and then 1,068 ms of CPU in a second.

### A partition

Half of the sections began 200 links behind. Under a load that rose to 90 a second they had caught up by 20 s, and the slowest receipt took 20 s. The cut lasted from 80 to 105 s.

| In a second, from | 70 s | 110 s | 120 s | 130 s | 140 s | 150 s | 160 s |
|---|---|---|---|---|---|---|---|
| Receipts | 90 | 51 | 138 | 130 | 104 | 111 | 101 |
| Rounds | 53 | 32 | 33 | 33 | 42 | 45 | 41 |
| Retries | 0 | 69 | 29 | 43 | 50 | 25 | 34 |
| Takeovers | 0 | 158 | 3 | 41 | 25 | 32 | 53 |
| Ends of handshakes | 1 | 322 | 120 | 207 | 112 | 105 | 100 |
| Frames | 3,325 | 3,085 | 2,748 | 2,976 | 3,464 | 3,462 | 3,170 |

At 140 s the frames were `Propose` 959, `Vote` 767, `Release` 302, `Answer/Tell` 247, `Packet/Ask/again` 210 and `Packet/Parcel` 152.

### Ten times the capacity

Each run steps through its loads, so its sweep is short, and a step inherits the last one's backlog.

| Senders | Offered | Receipts a second, over 30 s | Calls a second | Largest frames, at 120 s |
|---|---|---|---|---|
| 900 | 250 | 176 | 210 | |
| | 500 | 199 | 290 | |
| | 3,000 | 251 to 290 | 320 | `Propose` 175, `Vote` 131, `Release` 121 |
| 100,000 | 120 | 96 | 440 | |
| | 240 | 107, and 112 across the step | 890 | |
| | 1,200 | 76 to 85 | 2,100 | `AskMarks` 266, `TellMarks` 266, `Propose` 92 |

With 900 senders the worst 30 s of the flood are above the sweep's best, but 0.86 of the flood's own best.

## In the simulator

| Gate | 61f5ecc9 | 866a21bc | b4a08f64 |
|---|---|---|---|
| `make heal`: receipts in the first minute, of 150 demanded | 50 | 55 | 0 |
| `make flat`, free packets: the worst 30 s, and the best | 202, 244 | 202, 244 | 198, 250 |
| `make flat`, packets of 350 µs | 0, 51 | 0, 52 | 2, 34 |

None passes. The floors of `make flat` were raised to 219 and 45 by the first two columns, and the third is under one of them.
The fall came with b2d877b2, which signs no word that a section is busy after a pause: it gives 0 and 34, where f5071968 and e2ff4945 give 55 and 52.

| Exploring | Result |
|---|---|
| 310 nodes for 30 s at 40, 80, 160 and 320 a second; `tipping-cpu` at 50 and 80 | These chose the loads. From a cold start the first 10 s gave under a third of what was offered. |
| `busy-triggers` at 110 a second, and at 90 for 400 s | None was late. At 90 the sag at 310 s lasted 10 s, at 37 a second. |
| `busy-partition` at 110 a second | **Failed**: 870 were late. It drained at up to 276 a second. |
| `tipping-cpu` and `tipping-disk` at 110 a second | Goodput was back by 50 s. |
| 900 senders at 100, 200 and 400 a second, and at 2,000 | Up to 245, and then 343 to 395. |
| 60,000 senders at 30, 60 and 120 a second, and at 1,000 | It kept up after the first 30 s. At 1,000 it gave at most 83 in any 10 s. |
| `busy-one-off` | About 145 a second at 240, and 84 in the worst 30 s at 1,200. |
| `stale-sections` on three cores | **Did not start**: 2,313 clients did not connect in time. |

## Not run

On real processes: `make tipping` at its files' 110 a second or at its floor of 72, `stale-sections`, the stand-in's waves, and the capacity of aae01a19.
