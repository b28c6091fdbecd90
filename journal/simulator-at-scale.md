# The simulator at scale

**Decision.** Simulated nodes pay for their turns on hosts with cores. Hosts run in parallel, in windows as long as the least delay between them, and
a seed gives one result on any number of threads. All disks keep their records in one pool, so a record that 25 members hold is there once.
A small world takes the same code with one lane, and is as quick as it was. Long turns are computed in pieces, so that they do not hold up a window. That runs 200,000 nodes. The whole stand-in at 50,000 has not been run.

## The problem

Every collapse had been found on real machines, because computing was free in the simulator. [The cost model](cost-model.md) gives it a price. But what ended the real run of
50,000 nodes probably needs that size, and the simulator could not get there.

- It had one thread. 15 s of 30,000 nodes had taken 41 minutes, and the stand-in lasts 330 s.
- With the stand-in's payloads, the heap grew by 115 KB a message. The stand-in has 3.9 million.
- Each node had its own table of heads, at 161 bytes a section. For 200,000 nodes that alone is over 200 GB.

## Hosts

A node with input queues for one of its host's cores, and goes on gathering input meanwhile, so load buys batching as it does on real machines. The turn is computed when it gets the
core, and its frames leave once the core has spent the price. Nodes take turns in slices of 3 ms, [as under Linux](cost-model.md#sharing-a-core), or one stale node's walk of 400 links would stop 49 others.

What waits between two nodes is bounded by the daemon's own constants (`internal/protocol/core/queues.go`). A receiver stops reading from a peer that has had its share of a turn. What it leaves unread counts
against the sender's queue, which drops frames when it is full, and a connection that makes no progress for 30 s breaks. Bandwidth, the sockets' own buffers, and the limits on connections and
handshakes are left out. So is the wait of a handshake for a core: it is charged to the next turn.

## Running in parallel

| Option | |
|---|---|
| Optimistic, with rollback | Not built. A `core.Machine` cannot be copied. |
| A lane for each section | Not built. It would use the cache better, but a host's run queue ties together nodes of many sections, with no delay between them. |
| **A lane for each host, or few hosts, and a barrier after each window** | Chosen. With the stand-in's sites a window is 5 ms. |

Each lane has its own clock and dice. What it sends to another is handed over at the barrier, in the order of the lanes. So the number of lanes is part of what a run is, like the seed, and the
number of threads is not. `TestLanesGiveOneResultOnAnyNumberOfThreads` compares whole results, and under the race detector it also finds any code that reaches across.

Scripts, faults and sends run at the barriers, up to a window late. The alternative, a window that ends at each of them, would have made 12,500 barriers a second.

**The checks were the hard part.** At first each turn left its writes and frames for the barrier, where the old checks ran unchanged. That took 1.05 ms a message on one thread,
which for the stand-in is over an hour. Now a check reads the world's records on its lane, where they stand still, and goes to the barrier only to change them, or to repeat a verdict that
something made in the same window might reverse. That leaves 0.13 ms, with the sending. No check was dropped, but a large world is gentler in three ways.

- It remembers when a party learned its last thousand links, and not all. An answer to an older question than those is not held against P5.
- A disk syncs by itself after 64 turns. A reserve promises nothing, so its undo log grew by 1.1 KB a message.
- The tables that nodes start with are not read back before the run.

### Long turns

The first runs of 50,000 nodes kept only 17 of 32 cores busy. We timed each host's part of each window in a run of 1,250 nodes, and dealt samples of those to 256 lanes on 32 cores, 1,000 hosts a window.
That gave 52%, which agrees. A host usually takes 0.35 ms, but one in a thousand took over 15 ms, which is as long as a whole window should take. Nearly all of those were one kind of turn:
a node, mending in the background, takes in up to a megabyte of mail with its certificates.

| Option | Share of 32 cores in use | |
|---|---|---|
| As it was | 52% | |
| A lane for each host | 53% | The longest turn is no shorter. |
| Wider windows | | Not built. Frames within a site would arrive late. |
| Smaller answers in the protocol | | Not built. The simulator should not choose the protocol's constants. |
| **Compute a long turn in a coroutine, a time slice's worth at a time** (`pieces.go`) | **77%** | Chosen. |

Such a turn is priced at about 54 ms, so its effects are not due for ten windows, and nothing needs it to be computed sooner. Whatever looks at the node meanwhile, a check or a fault, first makes it finish.
`TestComputingTurnsInPiecesChangesNoFrame` compares the hashes of all frames. What is left is turns of up to 16 ms that only read and hash, and so have no price to be spread over.
Both shares are reckoned from those samples, and leave out the barrier's own work, which is now 0.09 ms a message.

## Sharing

| For the disks | Memory for a message | |
|---|---|---|
| A B-tree for each node | 115 KB | What there was. |
| The same, with values shared | At least 7 KB for the trees alone, all of it pointers | Reckoned: 100 entries of 48 bytes, in nodes two thirds full. |
| Equal pages shared, as in a prolly tree | Unknown | Not built. Who holds a message's outbox stub depends on who coordinated it, so we expected few pages to be equal. |
| **A pool of strings, and 16 bytes an entry** (`internal/lab/dedup`) | **5.2 KB**, of which 1.9 is the payload | Chosen. The collector has nothing to scan. |

The pool knows nothing of what the records mean, so it outlasts changes of format. At first it never freed anything, which cost little more than an outbox's first entry. Then members began to keep
Merkle trees, each with passing versions of its own, and the pool grew by 11 to 19 KB a message. So it now has a collector, which runs between windows and empties the chunks that are over a quarter garbage.
Each table fills chunks of its own, so the bodies, which stay, are not moved.

A node's store lies over its section's, which is frozen. Keys, censuses and whole tables of heads are decoded once (`kv.Sharer`), and a verifier copies only the path that it changes.

With the disks out of the way, most of a node was caches that had filled up with what it would never use again: checked certificates, decoded boxes, and who had proposed what. They are now shed
every 10 s, in real nodes too. On 14 seeds that changed no frame, and added under 0.5% to the checks of signatures.

**That is the disks alone. The whole heap grew by 13 KB a message, and not 6,** before the Merkle trees. The rest was each member's own cache of its hash tree (3.7 KB), and the records of the checks and of the report.

With the second message path it grew by 16 to 24 KB a message. Counting the pool by table showed that equal records were not enough. So a table's values may now be trimmed before they are pooled (`dedup/trim.go`).
The first two rows are of 1,250 nodes after 150 s of the stand-in, and the others of 5,000 with many handovers.

| What | Why it was not shared | Cure | Before, after |
|---|---|---|---|
| A box's entry | Its last bytes count the member's own commits, so each box had six versions, and more with time. | The store's entry keeps the last three bytes. | 146, 25 MB |
| A message | It was, but a simulated payload is nearly all zeros. | The run of zeros is cut out. | 78, 8 MB |
| A trail of vouches | Each section has another trail to each key, out of the same few vouches. | Content-defined chunking. | 32 MB, under 1 and the pieces |
| A key that was accepted in the run | Each verifier had made its own from the link. | They share it, as they do those that they read. | 56, 3 MB |
| Chunks that the pool had freed | A write that is not yet synced pointed into them. | Such writes are copied after a collection. | About 570 MB, 28 |
| The ledger's cache of boxes | A commit filled it with boxes that were done with. | A commit leaves it alone, in real nodes too. | About 110 KB a node after a commit |

The third and fourth grow with nodes times keys, so they are small here and would have been tens of GB at 50,000 nodes. We built none of these: records of 8 bytes in place of 16, which
would save about 2 KB a message for another miss of the cache; and pieces for the Merkle trees, whose old versions are the largest part of the pool until they are swept.

A large world misses the processor's cache at almost every step. Its profile is flat, and a message takes 7 to 10 ms of CPU. Huge pages (`--memory`) took 18% off, with 3,000 nodes.

## What it reached

[scale.md](scale-runs.md#large-simulations) has the runs. 200,000 nodes ran for a minute at a light load. With the first message path a quarter of the stand-in at 50,000 nodes took 14 minutes and 93 GB.
**The whole has not been run, and we expect it to miss its 45 minutes narrowly.**

The profile is flat. A message takes 10 to 13 ms of CPU, and twice that while many keys are new. Over half is the protocol's own code, and so a real node's work too.
Its largest parts are the mending in the background, at 14%, and `table.Admits`, at 8 to 10%. Go's collector takes 10 to 20%.

## Overloads

`lanternet-lab sim --overload` draws 100 to 220 nodes on shared hosts, and measures what each host uses under a steady load. It then gives each so few cores that the load is 10 to 50% of its capacity. Measuring, and not
assuming, keeps the draw as harsh when the protocol gets cheaper. Then come one or two of a burst, slow hosts, and an absence that builds a backlog. Once they have gone, and with the load going on,
the backlog must drain at four fifths of the spare capacity, with 30 s to spare.

**The first message path failed this,** and it joined `make test` only with the second. Of seeds 1 to 24, three failed before handovers agreed on a closing state, and eight
after that and the table of keys (8, 10, 12, 17, 18, 19, 20 and 23). The prices have been fitted again since, which redraws every run. In seed 8 a backlog of 951 had grown to 2,191 after 95 s, under less than half of the capacity.
All three of the first, and six of the eight, had a linger.

## Wrong guesses

- **That mail was the memory.** It was the largest part, and the easiest. The nodes' caches and the checks' own records were each too large as well. One check kept a bit for every node with every letter.
- **That stale nodes would store every section's history,** which we reckoned at 40 GB. We built a catalogue of all ancestry, in which a record cost a node one bit ("Let a stale simulated node hold others' ancestry at a bit an entry...").
  Then we counted: 20,000 nodes, 400 of them stale, took in 11,000 links in their first 11 s, since a stale node gets its section's table instead. The catalogue is gone.
- **That a check which is cheap at 100 nodes stays so.** One searched all letters whenever a member first signed under a key. Another read the disk for every pair of writes in a turn, and was a quarter of the first 10 s at 50,000 nodes.
- **That clients should get just the keys that they need,** as real ones do to save memory. At 50,000 nodes that was 27 million keys, taken in on one thread for over five minutes. Giving each the whole table lets all share one.
- **That idle cores were waiting at the barrier for its own work.** They were waiting for one long turn.
- **That small runs would tell us the cost of a large one.** From them we expected about 35 minutes for the stand-in.
- **That a busy machine only makes a run slower in proportion.** A barrier waits for the thread that the system has put aside. With two to three times as many runnable threads as cores, a run got 3 to 7 cores of its 14 to 32.
