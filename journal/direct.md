# What goes direct takes TLS

**Decision.** Nodes use no UDP. Greetings, certificates, receipts and offers go between distant leaders over TLS, and a node keeps only so many connections.
Datagrams were built, and did not clearly win: without loss they saved up to 3% of CPU and 6% of p99, and with 1% loss they cost more CPU and gained nothing. The older datagrams beside busy connections went for the same reason. This holds.

## The problem

On the rebuilt message path a parcel is followed by three small frames between two leaders that are usually strangers. A connection then idled for five minutes. In the simulator, on 250 sections,
one node had 539 after 50 s, and the limit is 300. Among thousands of sections nearly every message would also pay for a handshake, and wait two round trips for it.

## Few connections

| Option | The most that a node held, on 250 sections | |
|---|---|---|
| Close after five idle minutes | 539 | |
| Close a stranger's after a few seconds | Not built | It would close those that a network of a hundred sections uses again and again. |
| Keep 128 strangers, and all others | 457 | A node with eight neighbours can have nearly 300 others. |
| **Keep 96 strangers and 192 others** | **306**, and then 288 | From a shorter run, with the round trips of `world.json`. |

The two kinds are counted apart, so that strangers can crowd out only each other. A small network never reaches either limit. A connection that was used within 2 s is never closed, since an answer may be due
on it. That is why one node had 306. **A leader that deals with more than 96 sections in every two seconds still passes the limit.**

Simply closing would lose a frame that was on its way, and the other end would report a loss, which sets off an offer. So a goodbye counts the frames received, and the peer closes only if it has sent just so many.
An answer that is made after the connection has closed is still dropped, and costs an offer.

## Datagrams against TLS

The datagrams (275a3d6, with more tests at 5b8c28b) were NaCl boxes from one node key to the other, with 64 bytes of overhead. Each was acknowledged, and went again over TLS after 400 ms, so mail flowed where UDP was blocked.
An address got no more bytes than it had sent until it had acknowledged one. So a greeting was padded to pay for the certificate, though never beyond the size of its parcel. They took about 530 lines.

**One exchange**, both ends, in `BenchmarkDirect` on one core. These are medians of three, in microseconds.

| | Never met | Have met |
|---|---|---|
| TLS | 699 | 54 |
| Datagrams | 234 | 88 |

**The simulator**, with `lanternet-lab sim measure --nodes 8000`, which makes 250 sections. These are single runs. It loses no packets, and its nodes compute in no time.

| Round trips | | p50, ms | p99 | p99.9 | Handshakes a message | Most connections |
|---|---|---|---|---|---|---|
| Three sites; 128 strangers kept | TLS | 463 | 533 | 1,095 | 0.35 | 457 |
| | Datagrams | 463 | 521 | 667 | 0.13 | 337 |
| `world.json`; 96 and 192 kept | TLS | 667 | 967 | 1,176 | 0.53 | 306 |
| | Datagrams | 653 | 913 | 1,026 | 0.18 | 243 |

The first pair ran with `--warm 30s --span 20s`, and the second with 20 s and 10 s, and the round trips in `measure.go` replaced. At the benchmark's prices, the handshakes saved are at most 0.25 ms of CPU a message (calculated).

**Real processes**: 600 nodes in 17 sections, at 40 messages a second, with packets of 1,500 bytes. Strangers' connections and agreed keys were dropped after 0.6 s, which made about two exchanges in three cold, to judge by the handshakes.
The four cases ran side by side, each on eight cores. These are medians of three runs, with the range of p99. At this rate CPU is mostly the cost of idling, so only its differences mean much. Every run passed.

| Round trips | Loss | | p50, ms | p99 | CPU, ms a message |
|---|---|---|---|---|---|
| Three sites | None | TLS | 483 | 517 (517 to 533) | 55.8 |
| | | Datagrams | 483 | 523 (517 to 560) | 55.5 |
| | 1% | TLS | 497 | 1,318 (1,280 to 1,332) | 71.8 |
| | | Datagrams | 507 | 1,428 (1,170 to 1,486) | 75.4 |
| `world.json` | None | TLS | 690 | 959 (959 to 968) | 58.5 |
| | | Datagrams | 684 | 940 (826 to 949) | 56.8 |
| | 1% | TLS | 719 | 1,158 (1,102 to 1,345) | 73.0 |
| | | Datagrams | 748 | 1,292 (1,242 to 1,486) | 78.4 |

The busiest node held about 195 connections in every case. To repeat it, check out 07e55ba and run `speed/direct/run.sh cold cold,tls 1 0-7`, and again with `cold` for `cold,tls`. The runs with `world.json`'s round trips added `noflows`.
Loss was made with nftables, and distance by the lab, which holds frames back. So TCP saw no delay, and repaired its losses sooner than it would on a real path.

## Datagrams beside busy connections

[These](datagrams.md) had never been measured on whole nodes. Here is `steady.json` for 70 s without churn, run as above. Packets include those of starting up.

| Loss | | p99, ms | Slowest | CPU, ms a message | Packets a message |
|---|---|---|---|---|---|
| None | TLS alone | 523 (517 to 523) | 610 | 31.7 | 319 |
| | With datagrams | 523 (517 to 523) | 611 | 31.2 | 317 |
| 1% | TLS alone | 670 (664 to 670) | 995 | 43.0 | 364 |
| | With datagrams | 711 (684 to 733) | 1,617 | 45.5 | 360 |

They carried a tenth of the packets, and saved under 1% of them. The code is at f90c198.

## Our wrong guesses

- **That a handshake would add two long round trips.** We expected p99 to go from 530 ms to 950. The likely reasons that it did not are that leaders are chosen for being central, so two of them are near
  each other, and that the greeting is sent while the source still waits for its round. We did not measure those apart.
- **That datagrams would spare the connection.** A certificate that is a list of signatures does not fit in one. With 1% loss, half or more of the handshakes that they had saved came back, each after a wait.
- **That strangers were the only reason for too many connections.** Neighbours were much of it.

## What would reopen this

None of these was measured: a hot section that hears from 2,000 others, where TLS needs a connection for each; and the stand-in's machines, where a packet costs far more than on loopback.
On three sites with 1% loss, p99 was twice as high where exchanges were cold, by either means. For TLS that is probably the second that TCP waits before it repeats a SYN.
