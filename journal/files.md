# Envelopes, whole files and answers

**The problem.** A user who wanted to send a 20 MB invoice had to cut it into 306 messages, and keep 306 receipts. Sent at once, those took a bystander's slowest receipt from 49 to 855 ms.
A user with 2,000 devices had to invent a format for replies. Nothing said what a message was, or that its recipient had had it. Nodes are unchanged by all that follows.

Only the chosen designs were built. The others were rejected by reasoning.

## The envelope

It is a mark and a header at the start of the plaintext. A second outer mark beside `LNT\x01` would have needed no escaping, but would tell nodes which letters have one, and would not serve raw mail.
Content that starts with the mark is wrapped, so a program that passes on a stranger's bytes cannot be made to send an envelope. A plain `send` has none, so older readers read it.

## What a file's receipt proves

| Design | Why not |
|---|---|
| Parts, and then a manifest with the file's hash | The manifest's receipt does not show that any part was sent. |
| A receipt for each stream that holds some parts | Each must be completed and stamped while its key lives. |
| The whole file signed and saved at once | The client holds every pending message in memory, several times over during the commit. |
| Starting again after a kill | On a slow line a file might never end, and the first attempt would stay in the mailbox. |
| **Consecutive parts with one salt and one seed** | Chosen. The verifier encrypts the file again and arrives at the last receipt. A 64 MiB file's receipt has 2 KB. |

A restored stream takes nothing new, since a copy of the directory may have used its next numbers. A file's parts are the exception, because every copy signs the same bytes.
The cost is that other mail to that recipient waits for the file. It would anyway, to keep its order, but it is not saved meanwhile.

## Who keeps an unfinished file

A reader could acknowledge each part once it is on its disk. A killed reader would then go on from where it was, and files could be larger than a mailbox.
But a reader that lost its disk, or was restored, would lose a file that has a receipt, and strangers could fill that disk. So the parts stay in the network until the letter is acknowledged.
An acknowledgement covers a sender's other streams too, so the reader binds a file's parts together. Without that, `TestAFileGoesOnAfterARestartAtEitherEnd` loses the file.
[The limits](../docs/limits.md#sending-and-reading) have what this costs.

`Payload` and a gateway's event hold the whole file. With a reference in its place, a program from before files would see an empty letter, and acknowledge it.

## What a file costs others

The aim was that other mail's p99 at most doubles. **It triples**, with 25 nodes and both clients on three cores and no added delay. A bystander sent one small message at a time. Each row is one run.

| Parts on their way | File | Sent in | Bystander's p50, before and during | p99 |
|---|---|---|---|---|
| As many as do not slow their receipts by half, as shipped | 64 MiB | 51 s | 17 and 27 ms | 31 and 101 ms |
| Always one | 24 MiB | 20 s | 16 and 26 ms | 27 and 89 ms |

So the window is not the cause: one part keeps those cores busy for longer than a small message takes. 
With real round trips the aim is met, and the window was the trouble. `BenchmarkBystanders` has 25 nodes at three sites on three cores, ten bystanders, and a file of 20 MB. Each row is one run, and the last has only about 150 messages beside the file.

| Parts on their way | Sent in | Bystanders' p99, before and during |
|---|---|---|
| Overlapping, while they take at most 1.5 times the quickest | 255 s | 825 and 838 ms |
| In bursts, while those take at most 4/3 of the quickest | 327 s | 812 and 816 ms |
| **In bursts, while those take at most 4/3 of a single part's average** | 18 s | 814 and 893 ms |

We guessed that parts waited for each other's rounds, and built the bursts for that. Then we printed the times: they varied from 604 to 856 ms whatever the size, so no bound on the quickest could hold.
Overlapping parts with an average were not tried. The bursts stayed because their time bounds that of other mail.

On [slow nodes' lines](bugs/CN1.md) one part is already too much. In the simulator, with round trips of 100 ms and one part on its way, the slowest small message took:

| Each node's uplink | No file | Parts of 8,000 bytes | 16,000 | 32,000 |
|---|---|---|---|---|
| 10 Mbit/s | 410 ms | 590 | 870 | 1,500 |
| 20 Mbit/s | 410 ms | 480 | 580 | 820 |
| 100 Mbit/s | 410 ms | 420 | 430 | 450 |

The size stays, since it just meets the aim on the 20 Mbit/s that a node should have, and every file's receipt depends on it.

For the 64 MiB, `send` took 30 MiB of memory, `recv` 3.5 s and 37 MiB, and `verify` 0.7 s and 38 MiB.

## A file in idle sections

**The problem.** On loopback a part costs about as much as a small message, so the bursts never had more than one or two. With four nodes on two cores, 20 MiB took 10.2 s as a file and 2.1 s as plain messages. With 25 nodes a file of 20 MB took 17 s. The pace spared other mail even where there was none.

| Design | Why not |
|---|---|
| Let a burst hold others up by 100 ms at least | On loopback that is five times their wait, whether or not anyone is there. Not built. |
| An option for private networks | Nobody would find it, and such a network has other mail too. Not built. |
| Let leaders and voters put small mail first | It would also tame bulk sent as plain messages. It needs a queue in every round, relay and connection. Not built. |
| **A receipt says how long ago either end had mail of another stream** | Chosen. A node keeps one stream's name and two times. A liar can only make a file go as fast as plain messages may. |

In idle sections a burst grows fourfold up to the stream's window, while it takes under a second or four single parts' time. Mail from before the file counts for a second, and mail beside it for 30 s.
So the first message that comes into an idle section can wait for one such burst, and those after it meet the old pace. Sections that only relay are not asked.

`BenchmarkFile` has 25 nodes and the clients on two cores of a busy machine, with disks in memory. Each figure is one run.

| Bystander's pause | 20 MiB as messages | As a file | Bystander's p50 and p99: alone | Beside the messages | Beside the file |
|---|---|---|---|---|---|
| No bystander | 13.3, 11.3, 14.2 s | 9.8, 5.6, 10.2 s | | | |
| Up to 100 ms | 15.5 s | 24.3 s | 20 and 33 ms; 23 and 255 | 2,124 and 3,317 | 38 and 154 |
| Up to 4 s | 12.4 s | 23.9 s | 27 and 27 ms; 23 and 29 | 1,107 and 1,850 | 39 and 200 |

With four nodes and the commands, a file took 2.3 and 2.4 s right after messages that took 3.8 and 2.5.
On shared cores a bystander's p99 still more than doubles, as it did before: a single part does that.
With real round trips, one run of `BenchmarkBystanders` on two cores had a p99 of 511 ms alone and 677 beside the file. The file then took 70 s, against 18 s in the earlier run on three cores. The pace beside other mail is unchanged, and the cause was not traced.

## Answers

A waiting sender looks on in its own mailbox. A mailbox for each request, as other systems have, would not race with the identity's reader. But it opens a stream for each reply, and a late reply would reach nobody.
A confirmation is signed on its own, and not just as a letter, so that a receipt file holds it in 134 bytes. The libraries sign one only when told to: their `Ack` may mean that a letter was thrown away.
The gateway sends its confirmations from a second client, since strangers could otherwise use up its keys.
