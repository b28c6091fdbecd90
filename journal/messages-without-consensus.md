# Messages without consensus

**Decision.** Messages go through no consensus. The sender orders them, and any member may gather a quorum's signatures that they are on disk.
This holds. Who gathers them, and how they travel, is now as in [the second message path](message-path.md).

## The problem

A message must be recorded exactly once and in order by two sections, either of which may have a hostile third,
and the number that matters is the p99 of the wait for its receipt. The obvious tool is a replicated log in each
section. We knew its price before writing anything: CometBFT with 25 validators, tuned for latency on 14 cores,
took 345 ms at p99 on loopback and 1,027 ms of CPU a message, for one group's work (quoted from our first
measurements). Across sites 220 ms apart a log needs three trips per section, and stops whenever its leader does.

## The options

| | Trips per section | A failure costs | Built |
|---|---|---|---|
| A log with a leader | 3 | a timeout and a new view | No. Measured through CometBFT, above. |
| Each member votes to all | 1, but n² packets: 600 against 48 | nothing | No. A packet costs more than a signature. |
| Any member gathers a quorum of "I hold this" | 1 | nothing | Yes |

A sender already orders its own messages, by number and hash. All that a section must add is that there is one
message for each number, and for that it is enough that no honest member signs two. With three sites at 10, 80, 150
and 220 ms, two trips and near relays come to about 490 ms by calculation. The first build measured **481 ms** at p99
(100 nodes, 25 messages a second, 8 quiet cores), and nothing since has moved that figure by more than a few ms.

## What we decided on the way

**One mechanism for two boxes.** A box has two marks, the head and the release. An inbox needs the far end's word
for its head, and an outbox for its release. Seen so, a proposal, a receipt, an acknowledgement and a piece of a
sync are all one `Update`, and `Ledger.Apply` is the only way in which a box changes.

**An inbox is read backwards.** It starts at the certified position and follows hashes down, so each body is known to
be genuine before it is written. That also lets a mailbox of any length be synced in pages under one certificate.

**A cheating sender's stream is closed for good.** The design let a member that has seen two rival messages sign again
once it sees a certificate for one. On paper that fails with three branches: a certificate at number 5 kills the
rival that the member knows of, while a third branch, parting at 7, was certified under the old key and is known only
to others. Keeping every rival is unbounded. So a fork that shows up in a sync closes the outbox, the sender is told,
and it opens another stream. A conflict in a mere proposal is refused and closes nothing, so a client that reuses a
number by mistake usually just gets an error. The price was that a cheating sender could lose its own accepted message, until [PA3](bugs/PA3.md).

**Only the entrance refuses.** If members could refuse for a full mailbox, a message that was "refused" would stay on
some disks and be delivered later. So limits are the coordinator's business, and members object only to what no honest
coordinator would send.

**Releases wait for other traffic.** Telling 25 members of each receipt would be half as many packets again. A
release waits up to 3 s for a frame to ride in, and so do acknowledgements. The first build took 121
frames a message where two bare rounds of its sections take about 110.

**Reading.** Fresh mail goes with the outbox's certificate, which costs nothing. A backlog may have outlived that key,
so more than a third of the members witness it again, in one round. We did not have the client ask nine members
itself: it would fetch every payload nine times.

## What went wrong

- **Retries fed on themselves.** The first build widened every retry and let every member take over. When the CPU was
  short for ten seconds, each late message became hundreds of copies, and the network never recovered: one run spent
  4.8 s of CPU and 122 MB for each message delivered. We had thought about partitions, where nothing answers, and not
  about slowness, where everything answers late. See [relaying.md](relaying.md).
- **We guessed that packets and syncs would dominate**, as they do in a bare round. They did not at first: a third of
  the CPU went to checking certificates, because a process that wakes every 50 ms does so with cold caches.
  See [joint-certificates.md](joint-certificates.md).
