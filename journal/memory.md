# Memory, and garbage

**Decision.** A node sets the goal of each garbage collection itself, keeps TLS records small, and bounds its caches, to stay within 50 to 60 MiB.
This holds, but the budget is met only while the node is quiet.

## The problem

Fifty nodes share a small machine, so a node should stay under 50 MiB, or 60 in a large network. Earlier runs had 64 in steady.json,
83 to 117 in large networks once the mailboxes were read, and 162 under overload (all quoted). The machine was shared and busy for everything below,
and the protocol was changing meanwhile, so compare only what ran side by side.

## Where it goes

After 40 s at the target load a node had 41 MiB, of which its live heap was only 4 to 5.

| | MiB |
|---|---|
| The program's own pages, which all nodes on a machine share | 20.3, or 23 when linked with C. `make build` no longer is. |
| The runtime's bookkeeping | about 4 |
| The heap with its garbage, and stacks | about 17 |

So half of the figure is not the node's own, and we left that alone. Three things grew with time or size:

- **TLS's buffers.** Each connection keeps one of a few times the largest record that it has seen, so all grew as large messages passed.
  Records are now 2 KiB. `BenchmarkConnect` gives **17 KiB for each end, against 51**, stack included, which is 12 MiB less at 350 connections (calculated).
- **The store**: 6 MiB at first, and more when we gave Pebble batches. It now has 3.5, and more only while the disk is behind. See [storage.md](storage.md).
- **Frames.** A coordinator joined the same messages anew for each member, which was a fifth of its heap when busy. Equal frames now share one copy.

We had suspected the caches of expanded keys and HTTP/2. Each was about half a MiB.

## When to collect

A collection costs the same however little it frees, and `GOGC=50` on a heap of 5 MiB took 7% of the CPU. Go's own memory limit spends
half of the CPU once a heap is over it, which is when a node can least afford that. So after each collection the node sets the next itself.

| | |
|---|---|
| At 14 MiB, or a third above what is live | Collecting fell to 2% of a calm profile. **But it was 25% of an overloaded hot section's**, and 18% on one saturated core. |
| Twice what is live, and 32 MiB at least, after 8 quick collections | An overloaded hot section, side by side: 11.0 ms a message against 12.5, for 89 MiB against 81. But a handover seems to have set it off: see the first row below. |
| The same by degrees, from 16 quick collections to 48 | Kept, until [the stand-in](#in-the-stand-in). Its CPU in a hot section was not measured again. |

A hot section's members made 20 KB of garbage for each message of 512 bytes. Encoding and hashing now borrow their buffers, and a vetted message is
hashed once, not twice. With the shared frames that gave 7.6 ms against 7.9 there, and 41.3 against 42.2 at the target load: less than we had hoped, and near the noise.

## Where it stood

One run each. steady.json itself did not fit in the six cores that we had, so it was scaled to 220 nodes at the same load for each.

| | While sending | After all mailboxes were read |
|---|---|---|
| steady.json at 220 nodes, 300 s, before the last change to collecting | 43 until the first handover, then 52 to 54 | 55 |
| **The same, now** | **44** | **47** |
| 700 nodes in a lopsided tree, up to 511 connections, 25 messages a second for 50 s | 43 | 44 |
| overload.json on four cores, with its messages late | 59 | **75** |

A node that is kept busy takes 60 MiB and more on purpose: a hot section's members had 71 to 110 in earlier runs of the day. Nothing caps the sum. Each queue has its own limit, and
those add up to some hundreds of MiB. Reading many full mailboxes at once was the largest item left. We guessed at the 512 KiB that each reader is given at a time, and its copies.

## In the stand-in

On real machines the largest node had 45 to 48 MiB when quiet, 77 in the waves of joins and departures, and 118 once the mailboxes were read (quoted). The target is 60 at 50,000 nodes.
We ran real nodes on five cores, with a throwaway patch that logged the runtime's figures each second and wrote a heap profile at each new peak. Its own table adds about 1 MiB to every figure below.

| What held the memory | | What was done |
|---|---|---|
| Reading: the bodies waiting for their witness round, and other members' proposals for such rounds | 4 and 5 MB, of 19 | Mail is [served once and not eleven times](many-hosts.md#once-not-eleven-times). Readers share 2 MiB, with 32 KiB each at least. |
| A newcomer's sync: 29 peers' claims about the same boxes | 6 MB, of 15 | Claims that say the same share one summary. That left 1.6. |
| The collector took a newcomer's burst for an overload | Up to 18 MiB (by its settings) | A burst is now 64 collections, where it was 16. |
| A percentage meant for a small heap was applied to a larger one | A node went from 49 MiB to 61 in a second, we think for this | We learn of a collection only once its sweep gets to our object. So the runtime's limit is now set too, a little above the goal, and moves with it. |
| The store took a long sync for a lasting load | Up to 14 MiB (by reading; not seen) | It grows after 16 tables in a row, and not after 4 s. |

So the guess about readers was half right. The other half was in the members that vote for them.

### What grows with the network

To see that, another throwaway patch seeded all 50,000 nodes, but ran only the 170 under one prefix of eight bits, with the identities there too. Those nodes hold the keys of all 1,543 sections, and their newcomers inherit them.

- **Trusted keys** take 2.2 MB, or 1.5 KB a section. At 8,000 sections that would be 12 MB (calculated), and rosters should then stay on disk.
- **Connections** were only about 100. Another 250 would add 4 MiB, at the 17 KiB above (calculated).
- **Caches** of keys and certificates are bounded, to about 3 MB when all are full (calculated). They were not full here.

The surprise was in CPU. With a fixed goal of 14 MiB, whatever a larger network adds to the live heap comes out of the room for garbage, so **collections grew with the network**. The heap now gets 9 MiB of garbage,
up to a goal of 21, and a third above what is live beyond that. A small network's nodes are as they were. Decoding a list, and working out a slot or an address, also leave less garbage now.

| One run each; the largest node's MiB | Quiet | Waves | Reading | Collections in a quiet minute |
|---|---|---|---|---|
| 150 nodes, 75 messages a second, before | 45 | 58 | 73 | |
| with the new reading and shared claims | 43 | 55 | 55 | |
| 170 of 50,000, the same | 46 | 61 | 61 | 2,428 |
| **and with more room, and a longer burst** | **50** | **53** | **53** | **1,259** |
| The same with a section as hot as the stand-in's hottest, 34 a second | 49 | 62 | 62 | |
| and with the limit, on later code that syncs less | 49 | 54 | 54 | |
| **Now, with the collector eased again, and half the cores taken by other work** | **50** | **60** | **62** | |

The mean node has 23 MiB of its own beside the shared program, where it had 20 when quiet. So fifty take about 1.2 GiB of a machine.
In the last run one node of 190 passed 57. The connections and caches that were missing would add up to 5 MiB (calculated), so at 50,000 nodes **a few in the hottest sections will probably miss the target**. Nothing caps the sum.

- A reserve that was seated 8,500 boxes behind, in a section three times as hot, reached 63. Its peers' answers and the store's batch for one turn were 11 MB. Narrower windows for a sync would cure that, but slow it, and were not tried.
- Three more runs of the hot case had other work of higher priority on their cores, as we found only after the second. There the waves put the sections behind, two never caught up, and the largest nodes had 58 to 62. At first we took that for a fault in the handover.
  With the cores to itself, the run that took 54 delivered everything, and its worst p99 in any 10 s was 3.9 s.
- **We went too far first.** The rows of 53 and 54 let a large heap grow by only a quarter, and counted collections as quick only under a second apart, which a starved node's never are. In an overloaded hot section,
  twice side by side with the old collector, that delivered half as much. Such runs are erratic, but CPU is scarcer than memory, so both went back. Collecting then took 17% of that section's CPU against the old 18%, for 70 MiB against 81.
- The later start of the store's growth was not measured at thousands of messages a second.

## In a healing

On [100 machines](the-climb.md) the largest node had 76 MiB through the loss, and 90 in the healing. To meet that on five cores, 130 real nodes were offered 220 messages a second, with a partition of 20 s and then a loss of 8%.
That overloads them. The four largest were leaders, with 80 to 85 MiB and about 22 MiB live.

| Live at their peaks | MiB each | What was done |
|---|---|---|
| The store: recent writes, its cache, and the batches for the log | 4.5 | Nothing. It never grew towards its busy size. |
| The relay's ways back, for about 7,000 packets | 2.3 | Nothing. They go with the number of searches. |
| Encoded proposals, on their way | 1.7 | Nothing |
| Buffers of writes that wait for a slow peer | 1.6, and up to 3.7 | Plain bytes are now gathered for one TLS record, and not for a whole chunk. |
| Receipts that are kept for repeats | 1.0 | Nothing |
| The lab's record of followed messages | 0.9 | |

So nothing large is live, and the peak was the collector's room: twice what is live, and a quarter more for gaps. A busy heap now grows to 30 MiB, or to twice what is live less 16.
That leaves over 7 MiB for garbage at any size, and nearly the old share in a real overload. The largest node then had 76 MiB, in a run that shared its cores and was further behind.

**The aim of 80 MiB is still missed.** On 260 machines the largest node had 128 MiB in the run that failed. In the one that passed it had 64 when quiet, 81 in the loss and 86 after the healing. Five cores did not reproduce those peaks, so we have no profile of them.
