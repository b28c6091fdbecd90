# Heartbeats

**Decision.** A node probes one fellow every 5 s, as in SWIM, and no longer greets them all.
**Partly replaced.** Probes still find the silent, but no longer measure the lag, which now comes from [how long frames wait](waiting.md).

All figures here are from the simulator.

## The problem

Every 10 s each member greeted every node of its section, and each reserve every member. Among 1,250 nodes at the target's load that was 4,569 of 21,003 frames a second
(`sim measure --nodes 1250 --linger 150ms --kinds`), and it was nearly all that an idle node did. But heartbeats had five jobs: to find the dead, to tell a node that it is
cut off, to tell one that it is behind, to feed [the lag gauge](lag.md), and to keep connections open.

## Options

Only the last was built; the others were rejected by argument.

| Option | |
|---|---|
| Beat five times more slowly | Eviction and the gauge would be five times slower too. |
| Count other traffic as a heartbeat | It did count. But most members hear only from a few coordinators. |
| Each member watches a few fixed others | A third may hold all the seats that watch one, and the gauge would have too few to take a median of. |
| A collector gathers signed beats and hands them round | Two frames, but 30 signatures for each node to check, and a way round a hostile collector is still needed. |
| A gauge of the last nine members heard | A hostile third would be most of those one time in ten (calculated). |
| **Probe one fellow every 5 s, and more only when an answer gives cause** | Chosen (`internal/protocol/membership/watch.go`). The probing in turn is SWIM's idea. |

- **Each node goes round its section in an order of its own**, so each is probed by somebody about every 5 s. A lap of 30 takes 150 s, which keeps the connections open.
- **Whoever gets no answer twice tells the members**, and they probe for themselves. Every later probe repeats who is missing, so a liar cannot keep the alarm from some by telling the rest.
  A report of silence means 30 s of the reporter's own probes in vain, and eviction still takes a quorum of reports. A false alarm costs each member one probe in 10 s.
- **An answer that surprises the gauge is followed by two more probes**, and so is a probe that goes unanswered. That dies out unless half the section is surprising, which is just when the median
  should move. It is limited to one lap at once, and then a probe in 2 s.
- **The gauge now times round trips.** One-way times need a best that follows two clocks' drift, and a sample in 150 s is too few for that.

## Measured

| | Before | After |
|---|---|---|
| 1,250 nodes under load: Hello frames a second | 4,569 | 710 |
| The same: all frames for a message | 66.7 | 54.2 |
| Two idle sections of 25: all frames a second for a node | 2.53 | 0.53 |
| The same, with frames up to 300 ms late | 2.52 | 0.80 |
| Until nine in ten of those nodes feel that lag | 5.3 to 5.7 s | 7.7 to 8.0 s |
| Until they feel its end | 8.7 to 9.3 s | 6.6 to 6.9 s |
| Until three hung members of 25 are evicted, with five more silent | 27 to 38 s | 45 to 62 s, and once 115 s |

The times are of three to eight seeds. In the slow eviction two were evicted after 44 s, and the third had been found too late for that handover. It then
[waited its turn](lag.md#one-fault-a-hundred-handovers) under the next key. The test's first limit, of 90 s, had not allowed for that.

## What else an idle network says

Of the 710, about 210 are each node's check on one neighbour every 10 s (calculated). Background repair is 340 to 560 frames a second, and relays' pings stop altogether.
Neither was touched: they find what a fault has lost, and together are about 4% of the frames. The simulator's applications do not ping, so the client's pings were not counted.

## Left

- A member that coordinates nothing feels congestion about 2.5 s later than it did. Coordinators time votes, and are as quick as before.
- Finding out costs up to 60 frames a node, just as the machines fill.
- Lag that changes by less than 25 ms surprises nobody, so such a member takes over a minute to notice. It takes 5 to 10 minutes to accept a longer route as usual (calculated).
- A node that starts probes every member twice, which is 120 frames.
