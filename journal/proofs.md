# How links travel

**Decision.** A node fetches another section's links when it needs them, and a few ride along with a message if the receiver is known to lack them. Nothing is spread to all ahead of need.
This holds, except that a section now renews [its table of keys](table-of-keys.md) in the background. The figures are of the first message path. Links now go with the certificate, once the destination has said what it lacks ([LE7](bugs/LE7.md)). [They no longer have trails.](following.md)

## The problem

A message is signed under its section's newest key, and the far section may never have heard of that key. Attaching
the whole chain would cost 400 links on each of 50,000 messages a second: 20 million checks a second (calculated).
So a receiver keeps what it has accepted, and P5 promises that it is sent only new links. That leaves the choice of
when it gets them. A link that comes too late costs the message a wait. One that comes too early may never be needed.

Neighbours are not in question. They follow each other link by link, and vouch for each other's keys. All that
follows is about distant sections, for which a link also needs a trail of those vouches.

## What is built

1. **A few links ride along**, if the sender's section knows which of its keys the far one holds. A parcel names the
   destination's key that its source trusts, so the receipt can bring links back too. Relays add their vouches as it passes.
   The coordinator that takes them hands them on in its proposal, so nobody waits.
2. **Otherwise they are fetched**: when the section is unsure, when there are more than 8, and on every retry. The receiver says
   what it has, and gets the difference. All that waits on one chain shares one fetch. This costs a trip along the relays,
   and then a second one inside the section, since the voters have to ask the coordinator in their turn.

### The first build repeated links

At first only the coordinator noted what a far section had been sent, and the other members heard of it later, in the release
that passes on the receipt. But any member may coordinate the next message. One that had not yet heard attached the same
links again, against P5.

Now **every member that signs notes it**, when it sees the proposal, and a round that is about to tell a section of a new key goes
to all members and not just to the fastest quorum (a258c92, and `Atlas.Tell`). The note is made before the links have arrived, and
that is on purpose: a wrong note costs one fetch, where a missing one sends a link twice. A member that has been cut off forgets its
notes. The simulator later found two more ways to repeat a link, which are in [bugs/earlier.md](bugs/earlier.md).

## The alternative: spreading ahead of need

The whole network makes only two or three links a second (calculated), so telling everyone looked cheap, and it would take trust off
the path of a message altogether. We built it twice. In both, a new key travels from its neighbours to every section along the
routes that lead to it, in reverse, through one member of each section. Nothing rides along, and fetching remains for whoever missed it.

- **Push** (e81702e) sends the link and its trail.
- **Pull** (dd79e7b) sends only the key's name, and each node that lacks it asks. We built it on seeing push repeat links.

Each was removed in the next commit. All were measured with `lanternet-lab sim measure`, which [scale.md](scale-runs.md) describes, on the
protocol as of 545a79d, with one seed. Keys change about twice an hour, which a minute's run hardly sees. So some runs renew them faster, and then a message meets
a new key as often as it would in a larger network. "Faults" are one crash in each section, and a tenth of all members silent.

| Nodes, renewal | | p50 ms | p99 ms | Frames | Checks | Proof KB | Repeated links, of 1,000 |
|---|---|---|---|---|---|---|---|
| 400, 1 h | **when needed** | 336 | 486 | 105.9 | 143 | 0.5 | 7 |
| | push | 336 | 486 | 105.9 | 143 | 0.6 | 167 |
| 3,000, 1 h | **when needed** | 375 | 518 | 109.2 | 139 | 1.3 | 2 |
| | push | 376 | 519 | 110.6 | 163 | 4.0 | 207 |
| 400, 4 min | **when needed** | 336 | 505 | 113.9 | 161 | 2.2 | 11 |
| | push | 336 | 493 | 113.8 | 162 | 2.0 | 89 |
| | pull | 336 | 528 | 114.3 | 163 | 2.4 | 0 |
| 3,000, 4 min | **when needed** | 376 | 551 | 113.3 | 196 | 8.4 | 3 |
| | push | 376 | 530 | 113.3 | 229 | 10.4 | 35 |
| | pull | 376 | 519 | 115.8 | 229 | 13.0 | 0 |
| 3,000, 1 min | **when needed** | 377 | 857 | 131.3 | 422 | 36.2 | 3 |
| | push | 376 | 814 | 128.7 | 542 | 42.2 | 35 |
| | pull | 376 | 902 | 139.7 | 530 | 51.0 | 0 |
| 400, 4 min, faults | **when needed** | 466 | 2,713 | 128.2 | 202 | 4.5 | 12 |
| | push | 455 | 2,048 | 128.5 | 202 | 4.7 | 111 |
| | pull | 455 | 2,349 | 129.5 | 203 | 5.0 | 0 |
| 3,000, 4 min, faults | **when needed** | 466 | 4,306 | 120.0 | 215 | 5.6 | 2 |
| | push | 456 | 2,593 | 121.0 | 220 | 4.9 | 23 |

Frames, signature checks and proof bytes are for each message. Runs of 400 nodes warmed up for 30 s and were measured for 60 s (6,165 messages). Those
of 3,000 had 20 and 30 s (22,638), but 15 and 15 s at a renewal of 1 min, and 10 and 10 s with faults. Pull was not run at 1 h, nor with faults at 3,000 nodes.

## The choice

**Links are fetched when needed, and ride along when that is safe.**

- Push has the best p99 when keys change fast, by 12 to 43 ms. But from 2% to 21% of the links that it delivers go to a node that
  already has them. It cannot know who has fetched one meanwhile, and sections of unequal depth can hear from several sides. That weakens P5, so it is out.
- Pull keeps P5 best of all, but its p99 was better in one healthy run and worse in two. At 3,000 nodes it checks 16 to 25% more signatures.
- At the real rate of change, push gained nothing at all.
- Either makes an idle node check every link in the network: about 3 a second with their trails at the target size (calculated), several times the 1 ms of CPU a second that
  an idle node is allowed. And a node that is 400 links behind would catch up with every section, not just those that it deals with.

With faults, spreading had the lower p99, and we do not count that. Variants that have nothing to do with links moved it as far, from 1,792 to 3,619 ms
([relaying.md](relaying.md)). Runs part ways at the first frame that differs, and then other nodes crash, and it matters greatly whether a busy sender's is among them.

## What we learned, and what is left

- **Fetching saves less than it seems to**: under a third of the links, at 3,000 nodes with fast renewals. At the target load nearly every two sections exchange a message
  within the life of a key, so nearly everyone needs nearly every link anyway. The choice is close, and it might go the other way in a long run of 200,000
  nodes, where about one message in five meets a new key (calculated). Pull is the one to try again there.
- **The cost was in the trails.** A link is about 1.5 KB as a list (calculated). With its vouches it came to 7.6 KB at 3,000 nodes, and 11.4 KB at 20,000. A verifier was made to remember
  the vouches that it had checked. We hoped to halve the checks of proofs, and in a run of 50 s it saved under a tenth of
  them (196.4 to 190.3 checks a message in all). What worked is below.

## Short trails

The model said that at 200,000 nodes each message would bring 127 KB of proof and 1,492 signature checks. Some ten nodes take in a new link for each
message, and each got with it about six vouches of 2 KB.

| Way | | |
|---|---|---|
| Only some members take a key in | Not built | Whoever signs a receipt must have a chain (P1), and whoever drops a message must have checked its receipt. More than a third could vouch to the rest, which at best saves two thirds and costs a round trip. |
| Trust the vouch, and skip the links' certificates | Not built | Checking only the first link does not help: a false voucher would send the real first link, and then anything. P1 asks for a valid chain. |
| Vouches ride on the handover | Not built | Half of them are for a neighbour's new key, when there is no handover to ride on. |
| **Start a trail at a key that the node already has** | Built | The very thing that makes proofs dear, that every node knows nearly every key, makes the way unnecessary: the target's neighbour is known too. So a trail is mostly one vouch, whatever the distance. Its conditions give a say to no section that had none. |
| **Name that key, and leave out its roster** | Built | The coordinator cuts the trail to what it needed itself. A member for whom that is too short asks for the whole. |
| **Sign vouches jointly** | Built | A second exchange, for which nothing waits. The list goes round first. |

The three were built and measured together. By calculation, a link with one vouch is 2.5 KB after the first, 1.6 KB after the second and 0.3 KB after the third.

| Nodes, renewal | | p50, p99 ms | Links | Proof KB | All KB | Checks | Repeated, of 1,000 |
|---|---|---|---|---|---|---|---|
| 3,000, 4 min | before | 367, 527 | 1.2 | 7.7 | 79 | 226 | 1.2 |
| | **after** | 376, 519 | 1.1 | **0.6** | 71 | 194 | 0.6 |
| 3,000, 1 min | before | 377, 805 | 4.5 | 31.5 | 119 | 340 | 4.4 |
| | **after** | 376, 853 | 4.6 | **3.3** | 96 | 225 | 2.5 |
| 6,000, 1 min | before | 387, 798 | 6.7 | 51.5 | 144 | 454 | 1.5 |
| | **after** | 387, 768 | 6.8 | **5.4** | 103 | 269 | 1.3 |

These are `sim measure` at 638556d and 8115651, with one seed and the windows given above (20 and 15 s for 6,000 nodes). Other work lies between the two commits, so do not credit the latencies
to this. A joint signature counts as one check, though a stranger's costs about five. At 6,000 nodes and a renewal a minute, a node knows about as large a share of the newest keys as it would at the target (calculated).

The model now gives **9.7 KB and 217 checks** at the target. It is still linear in the size of the network, and must be while every signer checks every link: what fell is the price of one, from 12 KB to 0.9.

Two things came with it.

- **Clients still need whole trails**, and members no longer get those. A client would have paid a trip across the network for about one message in ten (calculated, at 50,000 nodes). So a parcel asks for the trail
  when its sender lacks the key, and it comes back with the receipt. A node checks all of a trail before it passes it on.
- **Links ride along at a first contact too.** A member that has been listening since some key knows that no section has met a later one, unless it has a note that says so. Before, no note meant no links,
  and nearly three quarters of distant links were fetched (2,234 of 3,067, at 600 nodes).

## A cold start

[The table of keys](table-of-keys.md) has since replaced inheritance.

A node that is 400 links behind caught up with every section that its own dealt with. At 50,000 nodes that is some 15 new sections a second, at about 0.1 s each (calculated), on one node of every machine.
But its fellows know all those keys, and a newcomer simply inherits them. Now a node that is far behind does too.

| 1,500 nodes, 400 links, 2% of nodes and senders stale, the first 20 s | Links | Proof KB | All KB | p99, p99.9 ms |
|---|---|---|---|---|
| Before | 52.3 | 11.9 | 148 | 607, 2,901 |
| After | 0.6 | 0.3 | 69 | 555, 765 |

That is `sim measure --nodes 1500 --links 400 --stale 0.02 --warm 0s --span 20s`, for each message, and links are those that nodes took in. Stale applications still fetch their chains, and so does a section
in which two thirds are stale. [That has become cheaper](joint-certificates.md#the-target-is-met-narrowly).

## Serving a long chain

`stale.json` failed on 14 cores that it shared with another run: they were full for 160 s, and then it recovered by itself. In 4 s of profile, 36% of the CPU went to building pages of links, and 29% just to
finding them. For each page the prover walks back from the head to what the asker holds, reading and decoding every key from the store.

Our first guess was the pages that members build for a wide question and then drop. But under congestion few packets go wide, so we left that. Instead the prover now remembers the parents of up to 1,024 keys. The first page of
400 links took 929 reads every time, and now takes about 130 once the chain has been walked (calculated; its test allows 256). What is sent has not changed.

The next run passed, with the cores full for about 10 s. But it had 18 to itself, so it does not show what the fix was worth. A fetch still asks again after 1.5 to 3.5 s whatever the lag, which probably fed the overload.

## Tracing the repeats

Nodes count the links that they already had, which came to between 0.06% and 4%, and nothing failed on them. We logged where each had come from the first time.

| It came again | Having come | 600 nodes, renewal 1 min, at first | 40 seeds of joins, splits and merges, at last |
|---|---|---|---|
| by a fetch | in an answer that the node passed on to a client or a peer | | 1,330 |
| by a fetch | as half of a merge, from the other side | | 171 |
| by a fetch | by another fetch | | 104 |
| by a fetch | with mail | 11 | 7 |
| with mail | by a fetch | 14 | 56 |
| with mail | with other mail | 6 | 10 |
| | of all links | 4,955 | 91,634 |

The second column leaves out 15 of other kinds. All those of the first came within a second of each other. We had guessed that the many in the second were members who asked for their own section's link just before its last vote came, and
those were 3. A node that passes a question on could wait for its own fetch instead, which would end most of them. That is not built.

These are copies that cross, which no sender can know of. To be sure of that, the simulator now checks at every turn what each sender *had* been told ([security.md](security-analysis.md#what-p5-leaves-out)). The check
first failed through a fault of its own: it forgot questions after a minute or two, and took a paused node that passed one on for its asker. Then it found a real bug. That and three more are in [bugs/earlier.md](bugs/earlier.md).

## Review

Someone who wrote none of this read it against P1 and P2, and found no way to break either. It was reading, with no new tests.

- **Batches.** Each equation has a random weight of its own, so errors cannot cancel, and nothing of a page is kept before its batch has passed.
  The challenge covers the stated key, so nobody but the signers can change that.
- **Short links and bare signers** are filled in from what the verifier holds before anything is hashed. A wrong guess fails the certificate.
- **Joint vouches.** A nonce is kept in memory for one gatherer and one neighbour, and removed before use. Asking again replaces it, and a restart or a twin draws another.
- **A trail that starts at a young key** needs that key accepted, live, undisputed and with no known successor. A retired quorum cannot vouch for its own successor, as each vouch must lead closer.
- **An inherited table** takes more than a third of a live roster, and never replaces a key of the node's own section.
