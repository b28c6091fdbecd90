# Fitting the runner to a thousand hosts

**Decision.** On many hosts the runner deals out identities by address, and keeps each section within one band of hosts, so that it takes little CPU and few connections of its own.
This holds. The overloads below were of the first message path, which [has been replaced](message-path.md).

## The problem

The stand-in puts 50 nodes and 1,000 identities on each of 1,000 small machines, and can be afforded once. Earlier runs on 25 machines
of one or two cores were behind from the start and never recovered. The runner took 0.09 core a host, and the end of a run 100 s, at times without a summary. (These are quoted.)

All that follows was measured on loopback, on four cores of a machine that was busy with other work. The same run's CPU a message wandered between 30 and 40 ms.

## Applications

A host's 500 senders send 12.5 messages a second between them. Each client also refreshed its census every 45 s, which is 11 calls a second (calculated), pinged members
in fives until it found a near one, and held a table of keys. With identities dealt by rank, those calls went to every host there is.

Now identities are dealt by address, so a host's are in one or two sections, and those at one site share one client's keys and measurements. That is 26 sets on a host of 50 nodes.
The runner takes **0.03 core** at 12.5 messages a second, and 74 to 84 MB. What is left is mostly HTTP/2 and system calls. The price is that clients fetch fewer proofs than a million separate ones would.
A run on one host shares nothing, so its figures compare with earlier ones.

The links behind receipts used to be fetched from other hosts' nodes at the end, one first contact each. They now come from the clients' own verifiers, and the checker verifies them as before.

## Which node goes where

Dealt in turn, a host's 50 sections and their neighbours are on all 1,000 hosts, and each first contact between machines is dear. So hosts form bands, and a section lives in one.

- **A band for each value of the first five bits** was built first. It puts a wave under one prefix, or the whole backlog of a partition, on one or two bands. A join or a leave costs the network
  about 0.9 s of CPU (125 s for 135 of them, at 200 nodes), so the stand-in's wave would have added 0.4 core or more to each of those hosts (calculated).
- **The first ten bits, folded by XOR into five**, was chosen. Flipping one bit still flips one bit of the band, so the first host's sections and their neighbours are on 186 hosts. A sixteenth of the tree is on nearly all.

## The cold start was not the trouble

The guess was that start-up had put those early runs behind. Starting 50 nodes takes 6.5 s of CPU in a network of 200, and is over in 20 s on one core. It is now paced, and the load ramps, but the same failure came three times
without any cold start. **Once the cores were saturated, the network did not recover.**

| Nodes, messages a second, cores | When quiet | What tipped it | Afterwards |
|---|---|---|---|
| 300, 75, 4 | p50 437 ms at 41 a second | The ramp reaching 59 a second | Under 1 a second delivered, while nodes sent 25 MB/s |
| 200, 50, 4 | p99 512 ms, 35% busy | A wave of 135 joins and leaves in 40 s | 1% delivered, 170 s later; the clients alone took 2.2 cores |
| 200, 50, one for each of four hosts | p99 533 ms, about half busy | A quarter more load, and 4% of nodes killed | A third delivered, 100 s later |

Each stalled stream tried again every few seconds, so the work grew with the backlog. [overload.md](overload.md) has what was done about it.

With a fifth of the load, a shortened form of the second run passed on 25 hosts, with all its faults and 48 links of history. On 64 hosts, with 400 links and later code, it failed by one receipt that came 1.6 s late:
the wave, which at that size replaces a third of the network, kept all four cores busy.

In two runs the CPU a message rose by a third or more after a minute or two, and the guess was the store's first flush. A profile of 260 s had its reads at 5%, and no step. The machine had become busier meanwhile.

## The last reading

A mailbox was drained from 11 members, and each had its section witness what it served. So reading cost rounds, and for 500 mailboxes a host it was most of the end of a run.
The guess was that few readers at a time would be gentler. But readers who come together share rounds:

| Mailboxes at a time | Seconds for 500 mailboxes and 773 letters | Nodes' CPU |
|---|---|---|
| 4 | 22 | about 15 s |
| 64 | 14 | about 9 s |

With all of a run's mail, 3,706 letters a host, it took 24 s on two cores. One mailbox of 11,149 letters, as full as the stand-in's fullest, took 39 s with its 30 members on four cores.
Having each recipient first read from one member and acknowledge, so that the other ten had nothing to serve, was built and thrown away: 4 s against 5 s for 1,265 letters, and about the same CPU.

Reading now starts 5 s after the last send, where it used to wait 35 s for other hosts' receipts; only a mailbox that is short is read again after that. The summary is saved every 10 s, and says how far its host got.
In the runs above that collapsed, every host still wrote a whole one.

### Once, not eleven times

That still cost a host 35 s of CPU, too much for one core. The suspects were the rounds, the copies, setting up connections, and signatures. A profile of the nodes had 43% in voting on
witness rounds, 9% in decoding their proposals and 10% in collecting garbage. Each letter was looked up by all 30 members for each of the 11 that served it. Connections were no trouble, since a host's identities share them.

A drain now reads from one member. Then it gives ten others its cursors, and they serve only what lies beyond, which is nearly always nothing, and needs no round. More than a third must still say that
there is no more, and the client never verified a second copy, so the check of P3 is what it was. The client also checks a round's certificate once, and not for each of its 256 runs. (That proved too few, and a drain now [takes a quorum](drain.md).)

| Three hosts on five cores, with 500 mailboxes and 3,800 letters each | Seconds | CPU a host |
|---|---|---|
| From 11 members | 30 | about 40 s |
| From one | 7.5 | about 7 s |
| **The same on later code, with each host held to one core** | **6** | **6.5 s** |

One mailbox of 11,090 letters took 13 s. That is the wait for some 45 rounds in a row, at half a core over all nodes.

- **Acknowledging first had failed** to do the same, above. We guess that the acknowledgements, which travel with the next traffic, had not reached the other ten.
- **One member could hold up a drain** by serving a letter a second, where before ten others ran beside it. So the drain widens whenever a second brings under 32 KiB.
- **An old test caught a flaw.** Being served acknowledged mail is how a reader learns that a member swallowed its acknowledgement. With the cursors given, only the swallower was ever reminded. Such a stream's cursor is now left out.
- Not built: asking only some members to witness. Voting is now about a fifth of the nodes' share.

## Seeding

One host of 1,000 took 56 s of CPU, and 41 s in a later run. In the first, 23 s went on every section's 400 former keys and 17 s on a million identities' keys, since a host cannot tell which are its own without them.
Neither was made cheaper, but both now use all cores. The runner peaks at 423 MB before its nodes start, drops the other hosts' identities, and then holds 217 MB.

Later both were. These are seconds of CPU on one core, on a quieter day:

| | In all | Identities' keys | Former members' keys | Hashing the histories |
|---|---|---|---|---|
| Before | 31 | 11.6 | 7.3 | 4.2 |
| Former members from one pool of 32,768, and keys from a table of multiples, with one inversion for 256 | 23 | 7.9 | 1.6 | 4.9 |
| **and the table's 21 entries fetched before they are added** | **18** | 4.7 | 1.5 | 4.3 |

The table has 14 MB, and at first each addition waited for memory. That is 42% less, not the half that we wanted, and the memory is as it was: 451 MB, and then 197.
Every host must still hash every section's 400 keys, since the newest commits to them all. Carrying a file of the identities' keys would mean copying 32 MB to each host.

With 1,543 sections' keys a node starts in about 0.1 s of CPU, of which 25 ms go on reading those keys and as much on dialling. It was left so.

## Room for the links

A summary lists every link that the host's nodes accepted, so that rivals on different hosts are noticed, and a host that has no room for them fails the run. Its test allowed for 2,500.
But the stand-in at 1,000 hosts has 2,000 nodes killed, 650 joins of up to two links each, 570 departures and 200 renewals, and a host may hear of nearly all: up to 4,200 (calculated).
In that test 2,500 took 41 KB. Links are now sorted and packed, and histograms written as steps, which gives **47 KB for 4,200**, with more of a real summary's counts beside them. At 300 hosts there are under a third as many.

## Waves that are certain

Random joins split a section only if it is one node short, so at 25 machines the old wave would have made half a split (calculated), and `in-flight` depended on luck. A newcomer can now be made to work until it lands
under a prefix. A test works out the stand-in's plan at each size. It showed that losing 43%, and then 51%, of the nodes under a prefix left every section there with 20 at some size; the wave now takes 61%.

Every host draws every victim. Working out all sections anew for each draw was replaced by working out the one that is asked about.

## The node with 1,413 connections

On the lopsided tree of depth 13, section `01` is a neighbour of 79 sections, with 1,738 members, and `101` of 68. Relays look for a near member of each neighbour in seat order, so that those of one region
choose the same one and share its rounds. So the first seats of `01` should hear from most of them. That run was not repeated, but one of depth 5 shows the pattern:
the first eight seats of `01` had 157 to 184 connections and its last five 32 to 34, and the first seats of most other sections about 90. It was left so. In a balanced tree a section has as many neighbours as its prefix has bits.

## Receipts whose chains are on other hosts

On 500 machines the checker called 62 of 1,941,961 receipts forged: no accepted chain led to their keys. All were on 19 of the 20 machines whose nodes had been killed, and none on the other 480. All but one were for the region where merges had cascaded.

A client that is over eight links behind takes a key from its own section's table, on that section's certificate. The checker then needed the links from the host's nodes, and those had died before the links were made.

`workloads/lost-hosts.json` shows it on ten hosts of one machine: 21 of 147 receipts were called forged, all on the two lost hosts. Four earlier tries showed nothing. In two no client was far enough behind, and in two we think that newcomers on the lost hosts had the chains.

A host now checks such a receipt in full against the key that its client held, and the merged report demands that some host's checker has followed certified links from the roots to that key. The same workload then passed, with 25 such receipts traced elsewhere.
Hosts name traced keys by 64 bits, which adds about 8 bytes a link to a summary.

**That does not clear the 62.** Their messages were read once and in order, and no key had rival successors. But the summaries do not name their keys, and their signatures were checked only by the clients.

### A review of that change

We found no forged receipt that now passes.

| Planted | Verdict |
|---|---|
| A wrong signature, too few signers, a made-up key, a missing or forged link (`TestSomeHostMustTraceTheKeyOfEveryReceipt`) | `forged` |
| A receipt under a rival branch that an old key's quorum signed, and no node has (`TestAReceiptFromARivalBranchFailsTheRun`) | `forged` |
| The same, if a node of another host has accepted the branch | `rivals` |

The last would have been `forged` too before the change. The run still fails, but `receipts_safe` does not count rivals. If no one host holds both successors, hosts compare them by 16 bits, and miss one such fork in 65,536.

Both workloads were then run on one machine, with [the fix of the scouts' wait](bugs/CO4.md).

| Workload | Hosts | Nodes | Outcome |
|---|---|---|---|
| `lost-hosts.json` | 10 | 150 | Passed. Of 147 receipts, 25 were traced on other hosts. |
| `stand-in.json`, scaled to six machines, with `machines` then set to 25 | 25 | 300 | Passed on five cores. All 23,430 had receipts, the slowest after 27 s, and were read once and in order. |

That is a quarter of 25 machines' worth. Neither a forgery nor [the receipt that never came](stand-in-25.md) showed, and neither old run can be judged again.

## A rehearsal of one host of 1,000

One host ran its whole timetable on two cores, with no peers. It seeded in 23 s, with 38 s of CPU and 650 MiB, and no step took over a quarter of that. It carried out each fault within 0.4 s, and examined its disks in 3 s.
One mailbox of 11,350 letters took 31 s to read, from 30 nodes on two cores. Merging 1,000 made-up summaries took 15 s and 1.4 GB.

Reading the code for what grows showed four faults that a host without peers cannot meet.

| Fault | At 1,000 hosts | Now |
|---|---|---|
| A stale node or a newcomer holds its table's keys, which are one link old. To enter that one link, the runner signed the section's whole history. | 12 s of CPU for 143 sections, so about 130 s (calculated). It may be why two hosts of [100](the-climb.md#100-machines-with-fewer-wide-questions) were slow to finish. | It signs the one link: under 0.1 s for the 143, with the check. |
| A summary named every key that its host had traced, beside every link, and its test left the keys out. | 16 bytes a link. Beyond some 2,500 links the host would have failed the run for lack of room (calculated). | A host names only the keys in which its nodes sit, and a link takes under 7 bytes. 4,200 fit in 54 KB. |
| Some one host had to hold the whole chain to a receipt's key. | After leaps and cascading merges none need. | Hosts name the parents that they could not trace, and the merge joins the pieces. |
| The nodes' stages were read once. In a handover all members of a section may be catching up, which counted as an address that nobody serves. | About four handovers begin each second then (calculated). | Such nodes are asked again for 3 s. A lone host always waited for 30. |

The summaries that are saved during the run now name only 12 kinds of work. Packing a whole one, again and again until it fitted, would have held up the clients every 10 s.
