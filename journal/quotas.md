# Charging clients and strangers

**Partly replaced.** The charges hold, but a host no longer has a share of a congested entrance: with [flow control](flow-control.md), addresses take turns in a queue.

**Decision.** Whatever a client or a stranger makes a node hold or do is charged to its IP address. Memory comes from pools in which the largest
holder makes room. Work is counted from a list of prices and shared as in fair queueing, and a host that has had too much is made to wait, not refused.
New mail is free, since the entrance governs it. The code is `internal/protocol/quota`, and the limits are in [api.md](../docs/api.md#10-limits).

## The problem, and how we knew

Reviewers attacked the first version with plain clients, and we then went through every call and every message from a peer. The figures are from the tests
that now guard each hole, run on that version, or are the reviewers' (marked R).

| Hole | What it cost | Now |
|---|---|---|
| Each `Read` kept a map of all unread streams. | 800 Reads of 20,000 streams took a node to 4.1 GiB (R); of 3,000 streams, to 292 MiB. | A mailbox is listed a page at a time, a reader forgets what it has served, and a mailbox has eight readers. |
| Readers that hung up left their runs to be witnessed. | 200 of them got a sender refused. | At most 256 old runs wait for a round. |
| Acknowledgements of any stream were passed on. | 61,440 cost a section 94 s of CPU, and p99 went from 13 ms to 3.6 s (R). | They are refused at the entrance unless the mail is held, before their signatures are checked. |
| A host had a quarter of the API's memory. | Five hosts shut it, even to `Status`. | The largest holder loses its newest calls. |
| A pass worked again and again, and its subscription for ever. | Whoever overheard one could follow the mailbox. | One `Read` for each pass, which ends when the pass expires. |
| The entrance closed for all alike. | One host opening 150 streams a second got others refused 255 times (R). | A ration of streams for each host, and a way in for hosts with little under way. |
| Only one founder was ever given its seat. | A network with several never started. | `network found`. |
| Connections to the API were not counted. | 5,000 stayed open, and more would have. | Each is charged 32 KiB. |
| Empty list elements were decoded before they were counted. | A request of 4 MiB allocated 255 MiB. Frames from peers had the same flaw. | Requests' elements are counted first, and lists may take only thrice their input. |
| Calls and strangers' frames cost their senders nothing. | One host had a node answer 10,000 questions, or send 40,000 packets, in a second. | Prices, and a shared tenth of the node's time. |
| One host could take all the room for early calls, or all inbound connections. | Honest calls were refused, and a quiet member was cut off. | The host with the most makes room. |

**Why the tests missed them.** The simulator's attackers are all members, and its clients are honest or cheat only by forking. It has no API and no addresses,
and it weighed no memory. The one test of the API's limit used three remote hosts, two of them in one subnet, and so never reached the fifth. Each limit was tested against the flood that its
author had in mind, and none against a product of two quantities, such as readers and streams. Real processes were only ever called from 127.0.0.1, which is exempt.
Every network with several founders was made by the lab, which writes their disks itself.

## The options

**Whom to charge.** Keys are free, so only addresses will do. An IPv6 host was a /64, of which one subscriber commonly has 65,536, and is now a /48.

**Memory.** A smaller fixed share only changes the number of hosts that it takes: a sixteenth needs 17, and no longer fits the largest request. Eviction by size has no such number.
A host that needs under 512 KiB may displace even smaller ones, or 768 hosts with a connection each would be enough.

**Work: a clock or a price list.** Timing each step would cover every message without a list. But on a busy machine a step can take 150 ms through no fault of its sender's, as we saw while measuring,
and a test could not count it. So there are prices, and whatever is not listed pays by its bytes.

**Work: refuse or wait.** A refusal costs nearly as much as a call, and invites the next at once. Not reading the socket costs nothing, and also covers what never becomes a call.

**Mail.** No fixed rate both stops a flood and lets a busy sender fill a section, which is 5,200 messages a second. So a call that brings new mail gets its price back.

**Readers.** An index of unread streams on disk would cost two more writes for every message. Charging a reader for its whole map would leave a large mailbox unreadable.
Paging costs neither, because a reader needs no record of a stream that it has served: the next news of it says where the head was.

**Acknowledgements.** Dropping false ones silently would hide an honest one that came early. So the call waits a second and is then refused. The rule is the entrance's alone:
a sync must take an acknowledgement past the head, or mail that was rightly dropped would block a handover.

**Passes.** A challenge from the node would survive restarts and need no memory, but costs a round trip and a new signed format. Remembering passes costs about 10 MB at worst (calculated), and changes no format. They are now stored too ([K18](bugs/K18.md)).

**Order.** The documents promised it for each sender and recipient, but the protocol orders a stream, and a sender can have several. The documents were changed to say so, and then the promise was restored ([CL9](bugs/CL9.md)).

## What failed, and wrong guesses

- **Multiplying prices by the number of greedy hosts.** The first meter did that (the commit "Charge what clients and strangers make a node hold and do to their hosts"). Hosts that kept just under
  their limit never counted as greedy, so nine could have had four fifths of a node. Dividing the refill among all who owe anything has no such threshold.
- **One burst.** Five hosts that spend 50 ms each at the same moment stop a node for a quarter of a second. A second, faster bucket spreads that out.
- **Pausing a connection.** It came after the frame had been read, so a host with 240 keys had 240 frames of 8 MiB read. Large frames from strangers now pay in advance.
- **Counting a request's bytes twice.** Requests that were never finished took a node to 138 MiB, since buffers double and evicted ones linger. Counted thrice, they take it to 79.
- We took a box that was due to be always still known to its reader. A retry can mark it while it is being served, and the random campaign found the panic.
- In the new meter, steps shorter than a nanosecond for each sharer served nobody, and a test with a simulated clock never ended.

## Measured

`lanternet-lab siege`, with its defaults, on 32 cores. Each cell is in peace and then under attack, from one run of 1,000 messages each way.
Four or five sieges ran side by side on one disk, whose syncs set the p99 of peace, so these times are generous. Memory is the largest node's peak.

| Attack | First version: p99, ms | MiB | Lost; turned away of 100 | Now: p99, ms | MiB |
|---|---|---|---|---|---|
| none | 188, 70 | 42, 44 | | 189, 88 | 44, 46 |
| held-reads | no result within our limit of 115 s | | | 226, 273 | 67, 68 |
| rereads | no result within our limit of 115 s | | | 310, 315 | 69, 69 |
| false-acks | 206, 2,714 | 42, 288 | 0; 81 | 233, 297 | 44, 51 |
| idle-reads | 139, over 30,000 | 42, 124 | 342; 21 | 198, 277 | 44, 72 |
| new-streams | 166, 399 | 42, 52 | | 179, 92 | 44, 46 |
| connections | 88, 608 | 42, 411 | | 222, 323 | 43, 52 |
| large-requests | 120, 4,711 | 42, 1,552 | | 250, 276 | 44, 77 |
| slow-requests | 253, 295 | 42, 385 | | 202, 309 | 43, 75 |
| questions | 178, 489 | 42, 67 | | 216, 299 | 44, 48 |
| strangers | 151, 3,591 | 42, 852 | 0; 99 | 161, 182 | 43, 49 |
| large-frames | 195, 382 | 42, 387 | 0; 58 | 183, 272 | 43, 77 |

No honest message was lost or turned away in the present version.

**With a fast disk the aim that p99 at most doubles is missed.** The same sieges with the nodes' directories in memory (`TMPDIR=/dev/shm`), three or four side by side:

| Attack | Median, ms | p99, ms | MiB | |
|---|---|---|---|---|
| none | 6.7, 6.6 | 12, 20 | 44, 46 | |
| new-streams | 7.0, 6.9 | 14, 26 | 43, 46 | |
| false-acks | 8.0, 7.2 | 88, 150 | 43, 50 | Another siege was filling its mailbox meanwhile, so this too is generous. |
| large-requests | 7.7, 7.5 | 73, 105 | 43, 74 | Likewise. |
| slow-requests | 7.4, 6.8 | 46, 46 | 43, 80 | Likewise. |
| questions | 7.0, 7.1 | 39, 61 | 43, 47 | Likewise. |
| strangers | 6.9, 6.5 | 16, 104 | 43, 48 | **Missed** |
| connections | 7.2, 7.8 | 16, 193 | 44, 55 | **Missed** |
| large-frames | 7.0, 7.3 | 14, 181 | 43, 76 | **Missed** |
| idle-reads | 6.7, 20 | 12, 265 | 43, 71 | **Missed** |
| false-acks `--everyone` | 7.2, 29 | 15, 284 | 43, 52 | **Missed** |
| new-streams `--everyone` | 6.9, 13 | 15, 185 | 44, 50 | **Missed.** Spread over 25 members, 150 streams a second are nearly within the ration. |

Nothing was lost or turned away here either. The two sieges that need a full mailbox were cut off by a limit of 90 s, and gave no result.

### Where the tails come from

We set the slowest receipt of each half second beside the CPU that the attacked node used in it, in a section of four, and took profiles. The machine had over four times as much work as cores throughout, so these figures are rough.

| Cause | Evidence | What was done |
|---|---|---|
| The attacker's own process takes the cores that the nodes need. | `connections` gave a p99 of 239 ms, and 28 to 36 with the attacker at the lowest priority. | Nothing, since a real attacker is elsewhere. |
| A loop that accepts a flood never blocks, and Go then looks at the other sockets only every 10 ms. | Receipts were slow exactly while connections came. Accepting and closing was 62% of the node's CPU. | The loop now [waits for the poller](../internal/daemon/rawio/flood.go) after every 16 connections from hosts in debt. A trial that did so after each gave 19 and 22 ms, against 15 and 20 in peace. |
| A frame of 8 MiB is read whole before it is dropped, and each host may send one at once. | One stall of 100 to 130 ms as `large-frames` begins. | Nothing. Yielding between its pieces did not help, and only the protocol knows who is a stranger. |
| Refused calls cost more than their price. | `idle-reads` takes a fifth of each node where a tenth is meant, and gave 44 ms against 14. | Nothing yet. |
| A flood at all 25 members needs one to two cores more for the nodes alone. | Their medians rise too, below. | Nothing. |

A sleep of 1 ms after every eight connections gave 16 and 20 ms. But it would let 6,000 connections a second fill the listener's queue, where it takes about 30,000.

These are whole sieges after that change, with the nodes' directories in memory, one at a time on that machine. No honest message was lost or turned away, and no node took over 82 MiB.

| Attack | p99 in ms, with `--round-trips workloads/steady.json` | With no delay, and the attacker at the lowest priority |
|---|---|---|
| none | 607, 618 | 30, 29 |
| connections | 415, 433 | 29, **60** |
| strangers | 408, 406 | 32, 51 |
| large-frames | 470, 641 | 47, **170** |
| idle-reads | 414, **2,024**; with the attacker at the lowest priority 499, 672 | 31, **1,435** |
| false-acks `--everyone` | 473, 621 | 38, **365** |
| new-streams `--everyone` | 411, 483 | 31, **76** |

So with real round trips the aim is met in five of six, and with none it is missed in five. The other attacks were not run again, and none has been run since on a quiet machine.

## What got round the limits

Somebody who wrote none of them then attacked each with running code. Memory is that of one real node, and times are from a busy machine.

| Attack | Before | After |
|---|---|---|
| One host gives the server no window in which to answer, and opens streams of HTTP/2. | 344 MiB after 60 s, and growing | 48 MiB |
| The same with a malformed request, which the server answers without calling our handler. | 445 MiB after 8 s | 52 MiB, and 75 with 40 hosts |
| The same with a megabyte on each stream that nobody reads. | 465 MiB | 51 MiB, and 98 with 40 hosts |
| One host closes each connection while a stream is open. | 288 MiB after 50 s, and growing | As in the row above |
| Two hosts leave no room for the first answer to each of 1,400 salvaging Reads of one mailbox (`stalled-reads`). | 318 MiB after 25 s | 57 MiB |
| A question that makes a node walk back over 4,000 links for their first page. | 34 ms, for a price of 0.2 ms | The price counts the records read. |
| A neighbour sends 500 of those in one frame of 21 KB, at 2,000 links. | A turn of 8 s | Questions are charged to known nodes too. |
| The same question through relays, so that its author is unknown. | 200 walks in a second, of 200 | At most 10. They share one account. |

The first three share a cause: a call was charged for as long as its handler ran, and the server keeps a stream for longer. Flushing the response before the handler returns
cured the first and the third, at a packet for each call, and did nothing for the second. A write timeout for the whole server would also bound the TLS handshake. So a connection now follows
the headers of its own frames, and TLS has moved under the guard so that it can see them.

The fourth showed only in the measurement of that fix. Go's server starts its idle timer again when it closes such a connection, and the timer keeps the buffers. The guard now closes quiet connections itself.

The fifth fell between two accounts. The protocol counts a reader's mail until the reader is displaced, and the API counted it from when it began to write it. Mail that waited behind
a short answer was in neither. It is now charged to its call as it is queued. Dropping a displaced reader's mail would not have been enough, since each of many mailboxes may have its own readers.

The check for whether a question is a long one compared keys by their IDs, and the walk by their whole references, so a true ID with a false generation passed the one and not the other.

Reading a distant chain backwards for somebody else was uncharged for a while. One question for a chain of 4,000 links cost the network 1.5 s, and its author 3 ms. Making such questions wait would let an
attacker hold all the places for routed questions, and refusing them would keep honest clients from their receipt files. So since 7aa499f each link is charged to the host that asked, and a host has only some of those places.
