# A gateway for services

**Decision.** Webhooks and leases share one backlog, which has one letter of each sender with the program at a time. A batch is many ordinary POSTs that share their syncs.

## The problem

A webhook of 20 ms took 45 letters a second. Four readers of the event stream each got every letter, and one's acknowledgement dropped the others'. Each POST had two syncs of its own.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Where leases get letters | The webhook's backlog, with a worker's call in place of the gateway's. Order, pauses and the limit of memory are written once. | The event stream's mailbox. It holds 256 letters, so one sender with a bad letter would stop all. |
| What a lease covers | One letter. A sender gets one round trip and one sync for each. | A run of a sender's letters. It is faster for one sender, but a worker that outlives its lease would go on out of order. |
| Slow failures | They get half of the workers. | A list of dead letters, which would be a second mailbox on one disk. |
| The default for `--workers` | 1, since the released manual promises one call at a time. | |
| A batch's outcome | One for each key, so that a batch and a single POST can repeat each other. | All or nothing, which the recipients' sections cannot give. |
| Many identities | A journal and a client for each, opened at its first call. All share the connections and the host's log, where each key starts with its identity. | A log for each, which came first. 2,000 searches for an address take 50 minutes of CPU, and every message pays for two letters more. It remains for an identity that moves between gateways. |

A batch and a lease are POSTs that a web page can make without a preflight, so a gateway without a token now refuses calls from other origins.

## Figures

Four nodes, the gateway and the caller shared three cores of a busy machine, with disks in memory. Each figure is one run.

| | |
|---|---|
| 320 letters of 32 senders to a webhook of 20 ms, with 1 worker and with 32 | 7.1 and 0.40 s |
| 5,000 messages, 500 at a time: single POSTs, batches, the Go client | 5.2, 6.7 and 1.7 s |
| One receipt, median of 21: a POST, the Go client | 29 and 8 ms |
| The first messages of 40 new identities, with a log each and with one log | 55 and 1.5 s |

`make devices` runs 2,000 identities that send and read, from Python on the same cores:

| | Time | The gateway's CPU | Its memory |
|---|---|---|---|
| First reports, with 50 devices starting each second | 50 s | 34 s | 546 MB |
| A command, and all answers | 22 s | 16 s | 793 MB |
| Idle | 60 s | 6.8 s | 650 MB |
| A restart within a command | 49 s | 31 s | 813 MB |

With one log, a spent key must be judged by the later offers of its own sender. By recipient alone, as it was, one device's report would have let another's spent key send again.

We expected batches to be faster, and they were not until [their receipts were stored more cheaply](interfaces.md#the-gateway).
