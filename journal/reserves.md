# What reserves copy

**Decision.** Only the first two reserves of a section copy its mail in the background. At a handover only those that are about to be seated copy the snapshot.
The rest hold each key's root, and nothing newer. This holds today.

## The problem

On `steady.json` the CPU for a message rose from about 30 ms to 45 or 55 and back, once a minute, and the slowest receipts came with the peaks. A profile in slices of 5 s showed `repair` taking up to 1.2 of the 4 cores in use.
The run has 83 reserves among 400 nodes. Each compared its state with a member's once a minute, fetched all the mail since, and checked every certificate by itself, where a member checks a frame's together.
At a handover all of a section's reserves did the same again from the leader, just when the members needed their cores.

## Options

| Option | |
|---|---|
| No reserve copies until it is asked | Not built. After half an hour that takes longer than a leader waits, so most vacancies would cost a second handover. |
| Reserves copy without checking evidence | Not built. It would save two thirds, but a node would then store as proof what it has not checked. |
| Check the certificates in batches | Not built. It would save about a quarter. |
| **Only those next in line copy** | A handover seldom seats more than two. A root needs no evidence, and leaves out mail that has been read. |

Three pairs of runs of 130 s, each on one machine of 8 cores, gave these. The order was reversed in the second.

| | CPU for a message, ms | KB | p99, ms | p99 of the worst 10 s |
|---|---|---|---|---|
| Before | 32.8, 34.3, 32.1 | 185, 189, 186 | 1,102, 978, 886 | 2,233, 1,759, 1,217 |
| After | 30.7, 32.3, 28.4 | 172, 173, 167 | 1,102, 1,038, 859 | 1,759, 1,794, 1,305 |

So it saves 8% of the CPU and the bytes. **It did not improve p99,** which is what we had hoped for.

## What it costs

A split seats every reserve, and most then have up to a key's life of mail to copy. If that takes over 3 s, the section renews its key first, after which all are nearly level. That was reasoned, and not measured.
Reserves were never counted among the copies that P3 promises.

## What we got wrong

- We first took the dip in goodput, 40 s into every overload, for a fault of flow control. It was this copying, and all nodes committing their Merkle trees at the same moment, a minute after they had started together.
- The commit that made this change overwrote a file of six fault tests with its own two. An independent check noticed within 20 minutes, and restored them. They pass.
