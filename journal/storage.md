# Storage

**Decision.** A node syncs to a small log of our own, in front of Pebble, because Pebble's log lost a damaged record without a word. It saves no CPU. This holds.

## The problem

A member may sign only what is on its disk, so every message costs about 40 syncs across two sections. At the
target load they come one at a time, to a process that was asleep. The design's probes had put a bare round at
10 ms of CPU with an append-only log and 15 ms with Pebble (quoted), which suggested a log in front of Pebble.

## Both were built

- **Pebble alone** (`internal/daemon/store` as of 6b4e56c). Turns are committed without a sync, and an empty synced batch makes them durable.
- **A log of our own**, with Pebble's turned off (1ce4bbc). One record for each sync, in two files that are overwritten in turn.

`BenchmarkRound` in `internal/daemon/node` runs the real driver, store and transport in 25 processes, without signatures.
These are milliseconds of CPU for a lone round, 12 a second, over all 25. The machine was shared and busy, so each
column is one run of all its variants **at the same time**. Compare down a column only.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Pebble alone | 9.6 | 10.1 | 10.2 | 14.2 | 14.8 | 11.3 |
| Own log | 10.4 | 9.8 | 10.8 | | | |
| Own log, raw calls to the disk only | 10.6 | 10.8 | 10.4 | | | |
| Own log, raw calls to sockets only | 9.2 | 9.5 | 9.7 | | | |
| Pebble alone, all calls raw (a throwaway patch) | | | | 8.4 | 8.1 | 6.8 |
| **Own log, all calls raw** | **6.2** | **5.9** | **6.4** | **7.9** | **8.2** | **6.9** |
| The design's probe, TLS and an append-only log | | | | 13.1 | 12.9 | 9.9 |

**The guess was wrong: our log saves no CPU.** What saves 40% is not telling Go's scheduler about system calls,
which [transport.md](transport.md) explains, and that works for either log. It puts the edges below the probe that
was meant to be the floor, as the probe makes ordinary calls. With rounds back to back, and the disk too busy for
raw calls, the first and last versions cost the same: 10.7 and 9.8 ms against 10.9 and 9.9.

`BenchmarkTurns` in `internal/daemon/store`, on one processor with a sync for each 25 messages of 1 KB, in three pairs:

| | Messages a second | Slowest turn |
|---|---|---|
| Pebble alone | 10,500; 9,400; 16,200 | 39; 672; 33 ms |
| Own log | 11,300; 10,500; 22,100 | 48; 343; 35 ms |

## Why our log stayed

**Corruption.** A test flipped one bit in a synced record of Pebble's log. With 9 synced records after it, and again
with 99, Pebble 2.1.7 opened without a word, and the value was gone. We had chosen its format that is meant to tell
corruption from a torn write, and did not find out why it failed to here. A member that silently forgets what it
signed is a liar.

Ours writes a record only once the one before is synced, so a sound record beyond a gap proves corruption, and
recovery searches both files for one. Damage to the very last record still looked like a torn write, and lost
that one sync. We wrote here that closing that would take a second sync for each, which was wrong: see below.

It costs 190 lines. In return a failed write is an error, where Pebble's log answered with a panic.

## Waiting for the disk on the spot

A raw `fdatasync` stops the whole process, which goes against the aim that the loop never waits for the disk. So it
is used only while the last sync took under 20 ms and syncs take under an eighth of the time. A busy or slow disk is
waited for on another thread, while the node goes on. A quick disk that suddenly stalls does freeze the node for that
one sync, which to its peers is a pause.

## The last record

A record now takes whole blocks of 4 KiB, each with its own checksum, and ends with one block of parity. Any one block
may rot or vanish, and is rebuilt. So there is no need to tell torn from rotten: a torn record that can be rebuilt is
simply a write that got through. **Two bad blocks in the very last record still pass for a torn write.** The node then has an old disk, and catches up ([DI5](bugs/DI5.md)).

We did not build the other two ideas. Two whole copies would double a busy section's writing, where parity adds one block.
Checksums for each sector would tell rot from tearing but repair nothing, and a disk that leaves rubbish in a torn sector would then stop the node.

Whole blocks also let the log skip the kernel's cache. A small C program made 400 syncs 15 ms apart, all variants at the same time, twice, on ext4
without a journal. These are microseconds of CPU for each:

| | 2,500 bytes | 4 KiB | 8 KiB |
|---|---|---|---|
| Appending, as the log did until it first wrapped | 174, 192 | | |
| Overwriting | 164, 206 | | 177, 209 |
| **Overwriting with `O_DIRECT`** | | 130, 119 | **107, 129** |
| The same with `O_DSYNC`, in one call | | 107, 112 | 104, 116 |

The parity block costs nothing that we could measure. Allocating beforehand, our first guess, gained nothing by itself. One call
instead of two is within the noise, and would sync each part of a long record, so we kept two. A fifth of what is left is the
kernel writing the file's time of change, which a program cannot turn off.

## Recent writes stay out of Pebble

Pebble's table in memory keeps every version of a key until it is flushed. Most of ours are dead by then: a box's entry
changes with each message, and an outbox holds a body for half a second. So recent writes now live in a B-tree, and what is left
of them is written as one finished table, after 2 MiB or when the log needs its other file. Once 16 have followed each other closely, it [may grow to 16 MiB](throughput.md).

`BenchmarkTurns` gives microseconds of CPU for a message of 700 bytes. Each group of rows ran at the same time, on one processor each.

| | Read soon | Kept | 20,000 streams, read late |
|---|---|---|---|
| Before | 16, 16 | 32, 30 | |
| The B-tree, handed over as a batch | 11, 11 | **40, 41** | |
| and compacting at 16 tables, not 4 | 11, 10 | 28, 28 | |
| or with Pebble's blob files for bodies | 11, 11 | 26, 25 | |
| *With a read of each entry, and tables written in pieces of 128 KiB:* | | | |
| Before | 22 | 41 | 88 |
| The B-tree | 13 | 43 | 91 |
| and twice the cache | 13 | 43 | 76 |
| or compacting at 8 tables | 13 | 32 | 76 |
| or blob files | 14 | 27 | 78 |
| *Last:* | | | |
| Before | 19 | 34 | 87 |
| A batch, compacting at 8 | 10 | 27 | 77 |
| **A finished table, compacting at 8** | **10** | **24** | **72** |

That is 63,000, 33,000 and 13,000 messages a second, where a hot section needs 5,000. The B-tree alone made kept mail *dearer*. Pebble writes a
table 4 KiB at a time, and gathering those took it from 32 and 33 to 24 and 24. Blob files would stop compaction from
rewriting bodies, but gained little more at 200 MB, and are still experimental, so **bodies are still rewritten**. A store of many gigabytes might decide otherwise.

The batch lost for its memory, not its speed. Heap profiles of the largest nodes showed 2.4 MB of batches each. By our reading, Pebble's queue
goes on pointing at a batch that it has flushed.

## Memory and idling

These figures are older than the two sections above. [memory.md](memory.md) has what came after.

- Pebble ticks ten times a second to schedule compactions, and has a ticker for each file that it writes. With both
  off, the edges idle at 0.01 ms of CPU a second, against the probe's 1.7 (quoted). A whole node of `lanternet up`
  idles at 0.3 ms and 27 MiB.
- Under the target load a node's live heap was 5 to 10 MB, beside 20 MiB of the binary's pages, which all nodes
  share. After 80 s the largest of 104 nodes had 45 MiB with Go's default collector setting, and 40 with `GOGC=50`,
  which is now ours. Both runs were later starved of CPU by other work, and failed; they peaked at 49 and 45.

## What went wrong

The first comparison ran the variants one after another. Two of them were, by a slip, the same program, and differed
by up to a third. That is why the table above is of simultaneous runs.

A failed store could hang in `Close`, behind a sync that was waiting for tables that would never be written. Reading
found it. The full-disk test had not, since it fails one write while nothing else is waiting.

A review read the log, the parity, the spills and recovery against crashes, torn writes, a full disk and rot. It found [one loss](bugs/earlier.md#a-flipped-bit-in-pebbles-manifest), which was in Pebble's own files.
