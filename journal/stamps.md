# Receipts that last

## The problem

A receipt file was proof for five hours, and stated no time. An application for invoices could not be finished: once the key had expired, `verify` exited with 9.
An expired key's members can sign any receipt, and retired anchors any checkpoint, so someone else must show that the file existed in time.

## Options

| Design | Outcome |
|---|---|
| Use the anchors' answer to a clock challenge, with the file's hash as the nonce | It worked with unchanged nodes, in 408 bytes. It lost for three reasons. Retired anchors can backdate it. Its date is good only to two skews, which is ten minutes. And at the target a node sees a stamp every 4 s, so bundles hold one, and each anchor would sign 50,000 a second (calculated). |
| Log every node's bundle | 138 GB a day at the target (calculated). |
| Anchors' keys that evolve and are erased | A file would need no second visit. But any backup of `anchor.key`, or a hostile operator, defeats it. Not built. |
| One log in an agreed order | The anchors have no agreement, and an old disk would fork a log that others replicate. Not built. |
| **Each anchor logs every finished stamp, in its own order, and a revision lists all heads** | Chosen. |

- **A log's entry covers the signatures.** So the logs need no trust: whatever is sealed shows only that those signatures existed then. An entry of the root alone would let one hostile anchor log a forgery now, and add retired keys' signatures later.
- **The stamp covers the checkpoint.** Anyone can have anything stamped. Otherwise a forger would stamp a made-up key's receipt today, and confirm the key with retired anchors' keys later.
- **Each anchor signs its own time,** and the latest counts. No skew is added, so a network whose keys live for 30 s stamps too.
- **The client sees that a threshold have logged the stamp.** Otherwise one hostile anchor could hand out stamps that are never sealed.
- **Days pass between a draft and its arrival.** The next revision comes too late for those stamps. Stopping the stamps meanwhile loses receipts, and a second ceremony would be forgotten. So the new anchors stamp the old ones' last heads.
- **A flag in the threshold** marks terms that list logs, since the IDs of existing revisions are signed.

## What failed

- The first version lost all unsealed stamps when four anchors lost their disks one after another. `TestSealsOutlastEveryAnchor` found it. An anchor now reads the others' logs at each start.
- With 2,700 peers, `BenchmarkStamps` got 17% of its answers on two shared cores. A node kept 1,024 inbound connections, and closed the rest before their answers were ready. An anchor now keeps 8,192.
- An anchor's batch first waited up to 2 s, which is also when an idle stranger's connection is closed. It waits 1 s, which doubles the log's greatest growth.
- The benchmark was wrong twice. It opened 1,000 connections within 20 ms, and then 1,700 at once by a faulty ramp. A node holds 256 unfinished handshakes, so 0.4 to 3% of the requests were lost. A real node asks the next anchor then, and the benchmark does not retry. Its peers now connect at 500 a second.

## Figures

[performance.md](performance-at-626e01b6.md#stamps) has them. Only the whole was measured. The target's 8,000 leaders send at most 8,000 requests a second to all anchors together (calculated).
The benchmark's peers are on loopback, so they pay no stranger's quota. The checkpoints that receipt files need were not measured at that rate.

## Not done

No outside witness cosigns a head, so a threshold of the present anchors, with an old quorum, can backdate. Nothing prunes a log, or counts it against `disk`.
