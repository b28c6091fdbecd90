# The main job, and its target

**Decision.** The main job is to turn a signed message into a receipt that its sender can verify. We judge by the p99 of that wait under churn, and then by the CPU for a message. This holds.

## The problem

Lanternet has to do many things at once: a proof that survives weeks of churn, durable delivery, 200,000 nodes.
Without one job and one number, every trade-off between them would be argued afresh.

## The choice

**An application hands over a signed message, and waits for a receipt that it can verify, saying that the
destination section has durably recorded it.** The number that matters most is the **p99 of that wait, at target
load, under churn**. The second is CPU for each delivered message, summed over all nodes.

The target is 200,000 nodes in about 8,000 sections, 50,000 messages a second, and 2% of nodes leaving and 2%
joining each hour. Nobody has 200,000 machines, so the stand-in is 1,000 machines with 50 processes each, at the
same 0.25 messages a second for each node. On one core and 4 GiB a machine, that allows 80 ms of CPU a message
and 80 MB a node (calculated).

Other numbers could have led:

| Number | Why not |
|---|---|
| Messages a second | A section sees about 12 rounds a second at the target. Peak throughput rewards batching, and at that rate there is nothing to batch. |
| The median wait | Handovers, evictions and catch-ups are rare for any one message, so a median hides just what is hard here. |
| The time to verify a proof | It is paid once for each change, not for each message. It has targets of its own, below. |

## What the alternatives cost

Quoted from probes run before any of this code existed, on shared 2.6 GHz Xeon cores; trust them to a factor of
two. Each is for 512-byte messages to *one* group at 12 a second, and Lanternet needs two groups for a message.

| | CPU a message | p99 |
|---|---|---|
| CometBFT 0.40, 25 validators, one core | 123 ms, which filled the core | 9.3 s |
| The same on 14 cores, tuned for latency | 1,027 ms | 345 ms |
| NATS JetStream 2.15, 5 replicas, always syncing; no signatures, and it trusts its nodes | 5.6 ms | 14 ms |
| A bare round of 25 with TLS and a synced append, no signatures: the floor | 10 ms | not recorded |

One consensus log would overspend the whole 80 ms by itself, so messages use no consensus: the sender orders them
and a quorum countersigns. The probes also showed that a lone round costs up to six times a saturated one, and
that packets and syncs cost more than signatures.

## What that asks of the trust core

Trust must stay off the path of a message. The unit is one Ed25519 check by Go's standard library, timed between
the rounds of each benchmark, because the machine was busy. Medians of three, on one AMD EPYC core:

    GOMAXPROCS=1 go test ./chain -run '^$' -bench . -count 3

| | Target | Measured |
|---|---|---|
| A certificate under a trusted key, 17 of 25 | 8 checks | 5.3; 7.4 if its members are not in the cache |
| The same, 21 of 30 | 8 checks | 6.3; **8.9 if not in the cache, which misses the target** |
| Finding the key among 8,000 | no link work | 0.11 µs, no allocation |
| 400 changes and a trail of 13, 25 seats | 3,000 checks, once | 2,642 (0.15 s, 506 KB) |
| A table of 8,000 sections of 30 | 12 MB | 11.0 MB |

"Once" and the table's size do not depend on the clock, so tests hold them: `TestNothingIsCheckedTwice` and
`TestATableOf8000SectionsFitsIn12MB`. This page says nothing about the main number itself, which takes whole networks to measure.
