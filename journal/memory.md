# Memory, and garbage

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
| **The same by degrees, from 16 quick collections to 48** | Kept. Its CPU in a hot section was not measured again. |

A hot section's members made 20 KB of garbage for each message of 512 bytes. Encoding and hashing now borrow their buffers, and a vetted message is
hashed once, not twice. With the shared frames that gave 7.6 ms against 7.9 there, and 41.3 against 42.2 at the target load: less than we had hoped, and near the noise.

## Where it stands

One run each. steady.json itself did not fit in the six cores that we had, so it was scaled to 220 nodes at the same load for each.

| | While sending | After all mailboxes were read |
|---|---|---|
| steady.json at 220 nodes, 300 s, before the last change to collecting | 43 until the first handover, then 52 to 54 | 55 |
| **The same, now** | **44** | **47** |
| 700 nodes in a lopsided tree, up to 511 connections, 25 messages a second for 50 s | 43 | 44 |
| overload.json on four cores, with its messages late | 59 | **75** |

A node that is kept busy takes 60 MiB and more on purpose: a hot section's members had 71 to 110 in earlier runs of the day. Nothing caps the sum. Each queue has its own limit, and
those add up to some hundreds of MiB. Reading many full mailboxes at once is the largest item left. We guess at the 512 KiB that each reader is given at a time, and its copies.
