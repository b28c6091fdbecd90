# The climb to the stand-in

Each run on real machines has its question here before it starts, and its answer afterwards. Failed runs stay.
The machines are virtual, with two cores each. Their traffic goes through tunnels on those cores, and their processors differ by up to a factor of two.

## 100 machines, before the healing was rebuilt

**Question.** [25 machines](where-the-time-goes.md) have 50 sections, so a section soon knows every other's key and leader. What grows at 200 sections: keys, handshakes or searches? Does the checker call any receipt forged, as it did [on 500](many-hosts.md#receipts-whose-chains-are-on-other-hosts)?
The simulator has passed builds that failed on real machines, and one machine cannot carry 5,000 nodes.

**Answer.** It passed, at c2308029 with seed 7: all 389,016 messages had receipts in time, and were read once and in order. [The report](the-climb-100-before-report.txt) has every stretch.

| | 25 machines | 100 machines | Aim |
|---|---|---|---|
| Quiet: p50, p99 (ms) | 719, 1,158 | 657, 968 | p99 of 800 |
| Quiet: CPU (ms) and kB for a message | 35, 163 | 31, 170 | A third more, at most |
| Quiet: the median machine is busy for | About half | 41% | 35% |
| The healing: CPU for a message (ms) in its 10 s | 68 | 68 | |
| The last receipt after the heal (s) | 12.5 | 20.9 | 30 |
| The slowest receipt (s) | 27.4 | 29.4 | |
| Largest node (MiB) | 77 | 97 | 80 |

- **The healing grows.** In its 10 s, routed questions and their answers were 39,000 of 105,000 frames a second, and there were 12,400 ends of handshakes a second, against 500 when quiet.
- **The quiet p99 is set by messages that poll.** They were 17 of the 26 slowest that were followed.
- **Half of a machine's load is not the nodes'.** They take 20% of the cores, the tunnels 15% and the hypervisor 7%.

## The stale crowd, on one large machine

**Question.** Do 1,200 nodes and 100,000 clients, over half of both stale, carry 300 messages a second with a p99 of 1 s after the first 30 s? `stale-crowd.json` needs 32 idle cores and about 50 GB, and smaller runs cannot show whether the crowd fills them.

**Answer.** No. At 3f429ef9, with seed 9301, all 27,186 messages were read once and in order, but 327 were late. The warm p50 was 4.4 s and the p99 32 s. [The report](the-climb-crowd-report.txt) calls the run not made, since the hypervisor withheld 15% of the cores at its start.
The cores were full throughout: 19 with nodes, at 64 ms a message, and 7 with the generator. Together they took 42 GB. Clients made 10,000 calls a second, for 300 messages.

## 100 machines, with the new healing and no polls

**Question.** Messages behind another now guess too, and members skip their turns while a route is proved to be cut. Both were measured only in the simulator. Do the quiet p99, the healing and the largest node now meet their aims, against the run above?

**Answer. It failed,** at 399a55bc with seed 7. Of 389,016 messages 395 had late receipts, and 20 had none when the run ended, though they may have arrived. Every message with a receipt was read once and in order. [The report](the-climb-100-failed-report.txt) has every stretch.

| | The first run | This one |
|---|---|---|
| Quiet: CPU for a message (ms), with about the same frames and checks | 31 | 37 |
| Quiet: the median machine is busy for | 41% | 44% |
| Quiet: p50, p99 (ms) | 657, 968 | 684, 998 |
| Routed questions and answers a second, in each 10 s after the heal | 39,000; 5,900; few | 27,000; 32,000; 19,000 |
| Largest node (MiB) | 97 | 104 |

These were other machines, and the first row suggests that they were a sixth slower. So the two runs do not compare the builds. They show that the healing has no margin.

- **The excuses work while the cut lasts.** Standbys took up 348 outboxes a second in its second half, against 2,139.
- **Afterwards the searches feed themselves.** The late mail was for about a dozen sections, half of them outside the cut, and some was sent 15 s after the heal. Once a destination is 5 s behind, every member of every source takes its turn for it. A search that has no answer within a timeout goes wide, and so does one whose offer has no receipt within two. Only the asker's own lag holds that back. That is our reading of the code, and no run has confirmed it.
- **Polls no longer set the quiet p99.** Batches, and waits for a CPU, do. Beyond 45% of a machine a batch may wait for longer.

## 100 machines, with fewer wide questions

**Question.** Standbys now keep their wide questions from a destination that is only slow. Does that end the searches that fed themselves? Only 100 uneven real machines have shown them.

**Answer. It has no verdict,** since we fetched the summaries before two hosts had finished their checks. So it does not show that the mail was safe. At d8e5a378, with seed 7, all 389,016 messages had receipts in time. [The report](the-climb-100-unjudged-report.txt) has every stretch.

| | The failed run | This one |
|---|---|---|
| Quiet: CPU for a message (ms); the median machine is busy for | 37; 44% | 35; 48% |
| Quiet: p50, p99 (ms) | 684, 998 | 691, 998 |
| Frames a second in the 10 s after the heal | 87,000 | 58,000 |
| Ends of handshakes a second, then | 9,800 | 3,100 |
| After the heal, until half of the machines had all receipts; until the last (s) | 20; 35 | 4.7; 18 |
| Largest node (MiB) | 104 | 86 |

The searches did not feed themselves. But **that change was taken out again,** since [it breaks P4](healing-by-destination.md#a-slow-destination-after-the-healing). The builds also differ in releases, in wide questions behind a cut, and in handovers.

## 100 machines, without that change

**Question.** Were those other changes enough? If not, a sound form of the confirmation must come before any larger run. The same build then runs on 25 machines, for the growth between the two.

**Answer. It passed,** with the nodes of 5338a501 and seed 7. All 389,016 messages had receipts in time, and were read once and in order. [The report](the-climb-100-report.txt) has every stretch, and [the table](where-the-time-goes.md#on-100-machines) where the time went.

The 10 s after the heal had 72,000 frames a second, of which 14,000 were routed questions and answers, and the next 10 s were calm. The last receipt came 17 s after the heal.
The machines were 51% busy when quiet, more than in the run that failed. But that failure needed a destination that was 5 s behind, and its cause is still there. One run does not show that it is gone.

The same nodes then passed on 25 machines, with all 97,277 messages: [the report](the-climb-25-report.txt).

| | 25 machines | 100 machines | Aim |
|---|---|---|---|
| Quiet: p50, p99 (ms) | 651, 1,070 | 704, 1,049 | p99 of 800 |
| Quiet: the median machine is busy for | 39% | 51% | 35% |
| Quiet: CPU (ms) and kB for a message | 30, 160 | 35, 169 | A third more, at most |
| p99 in the waves, and in the loss (s) | 1.7, 1.3 | 1.2, 1.7 | |
| The last receipt after the heal (s) | 3.9 | 16.8 | 30 |
| Largest node (MiB) | 68 | 90 | 80 |

**A fault of the checker, found afterwards.** It left a claim's lift and gap out of what is signed, so it called a true receipt with either forged. `TestFullMachines/ForgersAndJoins` met one such receipt, which verifies now. The 62 on 500 machines came before there were lifts.

## 260 machines

**Question.** Standbys now put off their wide questions once their partners have taken their offers, and a half idle machine batches less. Does the healing now have a margin, and is the quiet p99 within 800 ms?
Beyond 256 machines this network delays the first packet between two that have been silent. So 260 is the smallest run that shows what 1,000 will meet, and those can be afforded once.

**Answer. It failed,** with the nodes of 24ec8371, less its last tidying, and seed 7. Of 1,012,556 messages 916 had late receipts, and 495 had none when the run ended. Every message with a receipt was read once and in order.
[The report](the-climb-260-failed-report.txt) has every stretch, and is made from [the merged summary](the-climb-260-failed.gz).

| | 100 machines | 260 |
|---|---|---|
| Quiet: p50, p99 (ms) | 704, 1,049 | 644, 1,332 |
| Quiet: CPU (ms) and frames for a message | 35, 33 | 44, 44 |
| Quiet: busy, without the hypervisor's share | 39% | 50% |
| Second half of the cut, for a machine in a second: takeovers; repeated questions | 2.3; 15 | 7.8; 68 |
| Repeated questions for a machine, in each 10 s after the heal | 66; few | 116; 98; 101; 102 |
| Largest node (MiB) | 90 | 128 |

- **Less batching lost, in p99 too.** It took the slower machines to their limit, and waits for a CPU replaced the batches in the tail.
- **The questions fed themselves again,** and this time they began during the cut. Machines were full for 40 s.

## What else takes the cores

**Question.** A fifth of every machine goes to neither the nodes nor the hypervisor. That is 0.7 ms for a frame, or 2 ms for a sync, and the runs so far cannot tell the two apart. Twelve machines with accounts for each process can, with the stores on each of their two file systems by turns.

**Answer.** It is the frames. In 30 s of the quiet load, the tunnel's two processes took 15% of a machine, and interrupts 4%. The kernel's workers took 5.3% with the stores on a file system inside a file, as in all runs so far, and 3.8% on the machine's own disk. Later runs use that disk, and still sync.
Of the packets that four machines sent, 44% were bare acknowledgements, and a tenth opened or closed a connection. The lab delays a frame before it is written, so an answer seldom comes in time to carry the acknowledgement.

## The stale crowd, with statements for idle readers

**Question.** Idle readers no longer audit, which saved a third of the CPU at a ninth of the size. Does the full crowd now leave 32 cores some room, and what is its p99?

**Answer.** No: it collapsed, at 2944585d with seed 9302, on an older processor than the first run's. 14,945 of 27,022 messages had receipts when the load ended. The nodes took 16 cores before any mail was sent. [The report](the-climb-crowd-collapsed-report.txt) has its course.

## 260 machines, with thrifty batches and fewer turns

**Question.** Batches are longer from 30% busy on, busy relays pass fewer copies of a wide question, and a missing key comes with the mail. The simulator fails as the last run did, and with these it heals, narrowly. Do the machines?

**Answer. It passed,** at 9f3bce46 with seed 7. All 1,012,556 messages had receipts in time, and were read once and in order. [The report](the-climb-260-report.txt) is made from [the merged summary](the-climb-260.gz).
These were other machines, and the stores were on their own disks, so the change of the build is not all of the difference.

| | The failed run | This one | Aim |
|---|---|---|---|
| Quiet: p50, p99 (ms) | 644, 1,332 | 802, 1,170 | p99 of 800 |
| Quiet: CPU (ms), frames and kB for a message | 44, 44, 172 | 35, 29, 166 | A third over 30 ms and 160 kB |
| Quiet: the median machine is busy for | 52% | 41% | 35% |
| Takeovers a second in the second half of the cut | 2,023 | 390 | |
| Frames a second, in thousands, in each 10 s after the heal | 225, 198, 187 | 171, 108, 108 | |
| The last receipt after the heal (s) | Over 65 | 13.5 | 30 |
| Largest node (MiB) | 128 | 86 | 80 |

## 500 machines

**Question.** At 260 machines a source has met most destinations before. With 1,500 sections nearly every message needs a new connection and a new key, and the loss makes four times the new keys. Does the healing still end, and is the forecast right?
1,000 machines would take all that is left of the budget, with a minute to spare, and a run that is cut off has no verdict. So we asked for 900. **More than 500 were refused,** and this one has 500.

**Answer. It collapsed before the first fault,** at 70ce26fb with seed 7, and never recovered. Of 1,945,302 messages 990,982 had receipts, 571,318 of them late. 58,744 mailboxes could not be read in time, so **the run does not show that mail was safe.**
Of the rest, none with a receipt was missing. 4,141 accepted messages had not arrived when it ended. [The report](the-climb-500-failed-report.txt) is made from [the merged summary](the-climb-500-failed.gz).

| | 260 machines | 500 |
|---|---|---|
| Connecting the clients, on the median machine (s) | 0.16 | 2.3 |
| At a tenth of the load: p50, p99 (ms) | 512, 1,070 | 1,018, 3,900 |
| At a quarter: p99 (ms); ends of handshakes for a message | 903; 1.6 | 9,742; 10 |
| At a quarter: busy cores on the median machine | 0.5 | 0.6 |

So mail was slow while the machines were two thirds idle. At the end four machines had links that were missing, and about 140 reported one of those as silent. Searches for censuses then filled the machines by second 30, as they had after the healing on 260.
Whatever began it, **the nodes do not come back from that state while the load lasts.**

## 500 machines, with the network timed

**Question.** Did the network begin that collapse, or the nodes? Beyond 256 machines its tunnels sleep after 30 s, and of 260 machines few pairs are silent for so long.
Each machine now times a datagram to every other in 24 s, from before the nodes start. The first lap shows what a first packet costs, and the later ones keep the tunnels awake. The build, the workload and the checker are the same.
A pass would not replace the failure: it would be a pass on a network without that delay.

**Answer. It passed,** at 70ce26fb with seed 7, on 500 other machines. All 1,945,302 messages had receipts in time, and were read once and in order. [The report](the-climb-500-report.txt) is made from [the merged summary](the-climb-500.gz), and [the table](where-the-time-goes.md#on-500-machines) has where the time went.

| | 25 machines, an earlier build | 500 | Forecast | Aim |
|---|---|---|---|---|
| Quiet: p50, p99 (ms) | 651, 1,070 | 843, 1,267 | 802, 1,172 | p99 of 800 |
| Quiet: CPU (ms) and kB for a message | 30, 160 | 34, 170 | 35, 168 | A third more, at most |
| Quiet: the median machine is busy for | 39% | 42% | 43% | 35% |
| Busy cores: loss, healing | | 0.99, 1.39 | 1.00, 1.49 | |
| The last receipt after the heal (s) | 3.9 | 22.1 | | 30 |
| Largest node (MiB) | 68 | 98 | 90 | 80 |

**The cause of the collapse is not shown.** On idle machines a first datagram took 29 ms, and 53 at p99, against 2 and 15 later. That is far too little, at 21 first contacts a second.
So it was the burst of 25,000 nodes that started at once on sleeping tunnels, or that cluster's four machines with missing links, or both. The two runs differ in both, and one run of each cannot part them. The nodes of this one started when only half of the first lap was over, which speaks for the missing links.
The nodes are at fault in any case, since they stayed collapsed for five minutes. The next run should have the simulator delay or drop first contacts, from `workloads/healing-storm.json`, and mend that before it borrows machines.

## The largest run, with late mail counted as a lag

**Question.** The simulator now collapses as the 500 machines did, and [recovers with two changes](late-mail-on-crowded-machines.md). Does the stand-in pass at its full size, or at the most that can be had?
The simulator holds no more than 256 machines, and has no tunnels that sleep.

**Answer. It failed, and did not collapse.** 1,000 machines were refused, so this had 500, with the nodes of 4004c97e, seed 7, and nothing to keep the tunnels awake.
Of 1,945,302 messages 424 had late receipts, and 213 had none when the run ended. Every message with a receipt was read once and in order. [The report](the-climb-500-slow-report.txt) is made from [the merged summary](the-climb-500-slow.gz).

| | The collapse | The pass | This run |
|---|---|---|---|
| Cores that the hypervisor withheld, of 1,000, when quiet | 105 | 67 | 150 |
| Quiet: CPU for a message (ms); the median machine is busy for | Collapsed | 34; 42% | 45; 61% |
| Takeovers a second at 50 s, and at 90 s | 9,045; 13,793 | 1; 3 | 337; 16 |

These were the slowest machines so far, and a tenth of them lost over a third of their time to the hypervisor. The searches began at second 40, as in the collapse, and died down by second 80.

All but two of the late messages came from four hosts, whose sections sent next to nothing from about 265 s to 325 s. That is when the evictions after the loss fell due. The messages without a receipt belong to sections that stalled in the last 15 s.
The nodes' logs were not kept, and **the cause is not shown.** That build took a section's own stall for an overload, which [also slowed small networks](late-mail-on-crowded-machines.md#the-first-version-broke-p4).

## 500 machines, with a narrower backlog

**Question.** Late mail now counts only in a section that serves, and only if it is accepted mail for several others. Does the network still not collapse, and do sections still stall? This run keeps the nodes' logs.

**Answer. It passed,** at e448849d with seed 7, on 500 other machines, and with nothing to keep the tunnels awake. All 1,945,302 messages had receipts in time, and were read once and in order. [The report](the-climb-500-final-report.txt) is made from [the merged summary](the-climb-500-final.gz).

| | The earlier pass | The failed run | This one | Aim |
|---|---|---|---|---|
| Cores that the hypervisor withheld, when quiet | 67 | 150 | 47 | |
| Quiet: p50, p99 (ms) | 843, 1,267 | 1,008, 4,099 | 834, 1,242 | p99 of 800 |
| Quiet: CPU (ms) and kB for a message | 34, 170 | 45, 177 | 36, 169 | A third over 30 and 160 |
| Quiet: the median machine is busy for | 42% | 61% | 44% | 35% |
| The last receipt after the heal (s) | 22.1 | Over 52 | 19.6 | 30 |
| Largest node (MiB) | 98 | 128 | 88 | 80 |

**It does not show that the stalls are mended.** These machines were as quick as those of the earlier pass, and few were busy enough for the new rule to act. Nor was there a slow start, so only the simulator shows that this build recovers from one.

## The prediction for 500 and 1,000 machines

This is from [the forecast](forecast.md), fitted to the passes on 25 and 100 machines, before any larger run had passed.

| Machines | Quiet: hops, frames, kB, CPU ms | p50, p99 (ms) | Busy cores: quiet, loss, healing | Healing: CPU ms, largest node MiB |
|---|---|---|---|---|
| 500 | 6.1, 35, 173, 36.3 | 699, 1,069 | 1.00, 1.14, 1.73 | 75, 108 |
| 1,000 | 6.8, 35, 175, 36.8 | 700, 1,073 | 1.01, 1.15, 1.81 | 79, 115 |

**This one replaces it.** It is fitted to the pass on 260 machines alone, whose build batches more and asks less widely. No larger run of that build had been made.

| Machines | Quiet: hops, frames, kB, CPU ms | p50, p99 (ms) | Busy cores: quiet, loss, healing | Healing: CPU ms, largest node MiB |
|---|---|---|---|---|
| 260, measured | 5.2, 29, 166, 34.5 | 802, 1,170 | 0.84, 0.95, 1.39 | 62, 86 |
| 500 | 5.8, 29, 168, 35.2 | 802, 1,172 | 0.85, 1.00, 1.49 | 66, 90 |
| 900 | 6.3, 29, 170, 35.7 | 802, 1,174 | 0.86, 1.01, 1.54 | 68, 94 |
| 1,000 | 6.5, 29, 170, 35.8 | 802, 1,174 | 0.86, 1.01, 1.56 | 69, 95 |

After the loss it has 2.5 new keys a second on 500 machines, 3.9 on 900, and 4.9 on 1,000. It leaves out the hot recipient, who gets 37 messages a second on 1,000 machines, and the delay of first packets.
It cannot predict a pass. [The simulator still storms](honest-lab.md#the-storm-of-260-machines) on machines that are an eighth busier than those 260, and the healing on 900 should be a ninth dearer.
