# What computing costs in the simulator

**Decision.** Real processes and simulated ones count the same 15 items of work. One command, `lanternet-lab fit`, finds
the price of each from the CPU time of real processes, and the simulator charges those prices to hosts with cores and a run
queue. Applications are priced apart, in the same way. `sim FILE` and `bench FILE` share the plan, the check and the
report, so any figure of one can be laid beside the other's.

It reproduces the collapse, and predicts CPU for a message to within a fifth. **It is too hopeful about p99**, usually by
more than the quarter that we aimed for, and it charges nothing for reading the store. [scale-runs.md](scale-runs.md#the-simulator-against-real-processes) has the pairs.

## The problem

Every collapse so far was found on real machines, at hundreds of core-hours a guess, because computing was free in the simulator.
Flow control cannot be judged in a world where nothing is ever slow.

## What it has

These are the prices in `internal/lab/cost/prices.json`, from a virtual machine with eight cores of an AMD EPYC (family 26).
The range is over five such machines, each fitted once at the same time.

| Item | Node, µs | Range | Application, µs |
|---|---|---|---|
| A turn | 64 | 24 to 71 | |
| A frame sent | 53 | 23 to 53 | |
| A frame received | 0 | 0 to 48 | |
| A kilobyte received | 26 | 19 to 33 | |
| A sync, and the wait for it | 177, and 757 | 165 to 185, and 401 to 757 | |
| One end of a handshake between nodes | 1,212 | 1,167 to 1,636 | |
| One end of an application's connection | 1,253 | 1,014 to 2,241 | 482 |
| A call, and a reply | 347, and 27 | 260 to 365, and 0 to 27 | 257, and 0 |
| A signature, nonce or share | 10 | at its floor | 40 |
| A check | 86 | 63 to 91 | 364 |
| The same in a run by one key | 8 | at its floor | 8 |
| The same on a list | 17 | 17 to 31 | 33 |
| A link, and a batch of links | 128, and 319 | 104 to 128, and 272 to 326 | 221, and 2,429 |

They explain 89 to 96% of the variance in about 25,000 samples of nodes, and 74 to 94% in about 130 of the applications.

Since calls [share one connection](multiplexing.md), the file has 146 µs for a node's end of a call and 206 for an application's. Those are the prices above, scaled by what was measured there, and not a new fit.

**A price is not a measurement of its item.** Turns and frames received nearly always come together, so each fit divides their cost
differently, and an application's check carries whatever else a healthy message costs it. The sums agree far better than the parts.
So fit again after a change to what a turn does, and do not judge a design by one line of this table.

A node runs its pings, its turns and the ends of its syncs one at a time, and keeps a core for 3 ms while others wait. The next to run is chosen [as Linux would](#sharing-a-core).

## Options

| Question | Option | Outcome |
|---|---|---|
| Where do prices come from? | Time the simulator's own turns | Not built. A run would no longer follow from its seed, and sockets, TLS and the store, which are most of the cost, do not run there. |
| | Benchmarks of each operation | Kept only as a floor. A check takes 86 µs in a node, with cold caches, and less in a warm loop. |
| | **Least squares on real processes**, none negative | Chosen. Alone, it made signing free in two fits of two, so signatures have the floor. |
| Which runs? | Healthy ones alone | A call cost an application 454 µs, and the simulated collapse **ended by itself** in 50 s. |
| | **With an overloaded one too** | 102 to 325 µs, and the collapse lasts. |
| How does a node wait for a core? | Each ping is a job of its own | `collapse.json` delivered 671 of 8,097, and `collapse-pause.json` all 2,142. |
| | **One job at a time** | 596 and 1,703, at the same prices. Real processes delivered 491 and 1,048. Commit "Run a simulated node's pings, turns and syncs one at a time, in its own time slices". |

## Sharing a core

At first a host served its nodes in order of arrival, so that all waited alike. That hid [a collapse](flow-control.md#the-collapse-that-the-simulator-did-not-show) in which followers,
who hardly waited, took their slow leaders for liars. In order of arrival a busy node runs for a whole slice each time that the others run for one short turn, so it gets many times its share.

Hosts now follow EEVDF, Linux's scheduler (`internal/lab/sim/runqueue.go`). The node with the least virtual run time is next. One that sleeps keeps up to 7 ms of what it was owed, and a short sleep does not clear a debt.
Two smaller differences went with it: a node that has more input keeps its core, and a turn that did not wait is reported to the lag's gauge too.

These are the messages delivered in a second from 50 to 100 s of `lanternet-lab sim workloads/collapse-flat.json --cores 2 --client-cores 2`. Nothing was fitted to them.

| Protocol | In order of arrival | By virtual run time | Real processes |
|---|---|---|---|
| 26a0d9c | 53 | 20 | about 20, at 500 offered |
| 8588be5 | 268 | 196 | 169 and 188 |
| 273faac | 268 | 132 | 76 and 84 |

The old order could not tell the last two apart: it gave the same run for both. We had believed that it did not show the first one's collapse either, but on this workload it did.
A host has one queue, where Linux has one for each core, and a node that wakes never takes the core from one that runs.

## Where it was wrong

- **The applications' price decides whether there is a collapse.** We expected the nodes' to. A call is much cheaper on a full core than on one that it must
  wake, so prices from healthy runs filled the applications' core at 2,000 calls a second, where real ones make over 3,000. That is backpressure which real clients do not give.
  Our first guess was that simulated pings jumped the queue. That was true, and mending it did not bring the collapse.
- **A link is cheap in company.** With one price for a link, fitted mostly to links that came alone, `stale-small.json` had a p99 of 16 s against a real 1.1 s, from the same number of links.
  A price for the batch brought it to 0.9 s. So that workload is not fitted to, but it did shape the model.
- **Reading the store is free.** At 9a3ff74, three real runs of 400 nodes on separate machines collapsed 300 s after their nodes had started. Simulated, all three passed.
  That is when every node first sweeps old versions of its state, which is nearly all reads. The simulator does that work too, and took five times as long over those 10 s of `steady.json`, but charged nothing for it.
  Reads should be the next item, with a run to fit them to.
- **The tail is too short.** In the quietest 10 s the two are close: a real p99 of 530 to 610 ms against 500 on `steady.json`. Real runs then have spells that simulated ones lack.
  Collections of garbage, the store's flushes and other tenants of the machine are the suspects, and we have not told them apart. The same real workload gave 657 ms once and 885 ms another time.
- **The stand-in does not fall on one simulated core.** It is half busy. The real machines that fell were 71 to 77% busy, with the tunnels between them and the hypervisor, which have no price.
  With half a core it falls in the waves, as they did.

## What it leaves out

- Reads and writes of the store, as opposed to syncs. A disk that several nodes share, and that slows down.
- Collections of garbage as pauses. Their time is spread over the prices.
- That a core which has just been woken is slower. Prices are those of machines about half busy.
- The kernel's work for a real network, and any limit on bandwidth. The fit is over loopback, and includes what the lab spends on delaying frames.
- A call that is hung up, and the further connections that an overloaded client dials.
- A newcomer's proof of work.

## What went wrong in measuring

Runs that shared one machine of 32 cores stalled together, each on cores of its own and with CPU to spare, most likely on the disk. Each fit and its pairs now have a machine to themselves.

A runner with 80,000 clients grew past 110 GB. All readers subscribed in the same moment, and each call that found no connection dialled its own. Subscriptions are now a millisecond apart,
a pool has at most four connections to a node, and all clients share one Connect client, of which each had held 38 KB. An open client now takes about 160 KB, garbage and connections included.
150,000 identities, of which 20,000 were open at once, passed in 3.1 GiB on eight cores. **With 39,000 open, those cores were too few**: one run of four kept up, in 5.6 GiB, and the others collapsed and grew past 23 GiB.
Nothing bounds the calls that overloaded clients pile up.
