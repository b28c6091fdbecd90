# The promises on separate machines

## The question

Every check of the promises by the outsider has been on one machine. Its nodes share a kernel and a clock, its power cuts are its own shutdown of a file system, and its links have no delay.
The runs on many machines used the lab's seeded network and the lab's clients, and none lost power.
Do the promises hold for ordinary `lanternet node` processes on separate machines, founded and joined as the manual says, when something outside them cuts the power and the links?
Only machines whose hypervisor drops unsynced writes can answer that.

## The design

This was fixed before the run.

- **Machines.** Twelve of two cores at three sites, 80, 150 and 220 ms apart, with 0.5% loss on the longest link. So one machine is well under a third of a section, and one site about a third. The clients have a thirteenth, which reaches all.
- **Network.** 24 founders and four anchors; 108 more nodes join with tickets, under load. All settings are the defaults but `--slots 16 --dial-back 2s --batch 4s`.
- **Load.** `outsider -seed 47 -rate 40 -abandon 0.2 -patience 30 visit`. Beside it, three `lanternet send` loops and one `lanternet recv` keep their state on the disks that lose power.
- **Judge.** [The outsider's rules](../tools/outsider/README.md), unchanged. `annotate` decides from the rosters which faults were outages. Slow disks excuse nothing.

| At (s) | Fault |
|---|---|
| 15 | The last 48 nodes start to join. |
| 22, 32 | One machine loses power, and then all, for 4 s. |
| 75 | One machine is paused for 20 s. |
| 105 | A site loses power for 20 s. |
| 160 | A site is cut off for 45 s, which is long enough for eviction. |
| 245 | The machines are parted six from six, for 15 s. |
| 295 | What one site sends is lost, for 15 s. |
| 345 | A site is cut off for 23 s. After 15 s of that, all lose power. |
| 400, 405 | One machine comes back with the stores of second 78, and one with none. |
| 420 | All disks are held to 400 operations a second. After 20 s of that, all lose power. |
| 482 | Two thirds of the smallest section leave, and their directories are deleted. One machine is cut off meanwhile. |
| 545, 592 | The load ends. A site loses power for good, and every mailbox is read at every survivor. |

| Promise | How it is judged |
|---|---|
| No forgeries | Every proof, acceptance, receipt and run verifies from the first key, and names only what was sent. No node is hostile. |
| No silent forks | No key has two successors in any node's status or any proof. |
| Delivered means recorded, once and in order | Every Read call; and all unacknowledged mail is served at the end. |
| Accepted mail is never dropped, and comes within 30 s | Every message. A fifth are never sent again once accepted. |
| Proofs carry only what is new | Every proof that a client got. |
| A complete drain lacks nothing; an old or empty disk catches up first | A drain at all nodes, every second. |
| A saved send goes on after a crash; after an error nothing is sent | Exit codes of `send`, against what `recv` printed. |
| Acknowledged mail does not come again | `recv` across power cuts, and a second drain. |
| Receipts convince offline | `lanternet verify` on each file. |
| A leaver's disk may go; sections split and merge; every node comes back | The last reading, the chain, and each node's status and log. |

Not covered: hostile nodes, wrong clocks, full disks, the gateway, files, several devices, rescues and revisions.

## The rehearsal failed

It ran at 83e436b7, on three cores of one machine, with a namespace for each machine, a fifth of the load, most times halved, and kills for power cuts.
All 2,582 messages were delivered, but seven nodes broke *every node comes back*, and 26 had waited minutes for a ticket. That was [SM1](bugs/SM1.md), and the product was fixed.
One thing in the test changed after it: the leavers come from the smallest section, and not from a fixed prefix, since no merge had happened.

## The run passed

It was made once, at 4c600e7e, and judged by the outsider's own checker, as that was before the checkers became one.
**No rule was broken.** Changes to the product after that commit have not been through it.

| | |
|---|---|
| Messages | 23,166 of 23,166 delivered. 4,543 were never sent again once accepted. |
| Longest wait outside outages | 11.4 s |
| The last reading | All 15,833 unacknowledged messages, with proofs, though one section had 19 of 30 members left |
| Drains | 589 were complete, and none lacked anything |
| Chain | 42 links, with three splits and a merge; 8,502 proofs; no fork |
| `lanternet send` | 592 exited with 0, and 34 said "saved" or "accepted". All of those were read once, in order. Nine lost power, and six of those arrived. One was refused, and did not arrive. |
| `lanternet recv` | Nothing came twice, through five power cuts. A second drain was empty. |
| `lanternet verify` | 299 of 299 receipt files |
| Nodes | 19 left, and the other 113 were ready at the end, with 45 to 53 MiB each. None panicked or exited by itself. The only error in the logs is that a section had no quorum. |

| Fault | Sections without a quorum | Accepted mail held through it | Its last mail, in seconds after its end |
|---|---|---|---|
| One machine without power; paused | 0 | 0 | 1.4; 0.5 |
| All without power, during the joins | 3 of 3 | 0 | 8.5 |
| A site without power | 2 of 4 | 32 | 7.8 |
| A site cut off for 45 s | 2 | 154 | 7.4 |
| Six from six | 4 | 0 | 5.1 |
| One way | 2 | 50 | 8.0 |
| A site cut off, and all without power | 2, then 4 | 29 | 9.1 |
| Old stores; none | 0 | 0 | 0.5; 1.0 |
| Slow disks, and all without power | 0, then 4 | 0 | 11.4 |
| One machine cut off in a merge | 0 | 0 | 5.1 |

The rule lets an outage anywhere excuse all mail, so two were also looked at by section. With a site powerless, or cut off for 45 s, mail between the sections that kept their quorums took at most 4 s.

### What it does not show

- Only four of the 29 messages that were held through a power cut of all machines had senders that never came back. The outsider's `backlog` has hundreds of times as many, but only kills its nodes.
- The faults' times are the plan's, corrected by the times that its partitions and the machines' own steps reported. They are good to about a second.
- Nothing measured how many unsynced writes the power cuts really dropped.
- The machines had CPU to spare, and their traffic went through tunnels. This says nothing of speed or overload.

### Seen, and not explained

- For 10 to 15 s after coming back with old or empty stores, most of those nodes did not answer `Status` within 1.5 s. Eleven were copying at once on two cores, which may be all there is to it. All had caught up after about 30 s, and no mail was late.
- The one `send` that was refused had state. [EV1](bugs/EV1.md) has it.

## A second run, before the formats are final

Batching, healing, the fetching of keys, readers' statements and the stored formats have changed since 4c600e7e, and the checkers have become one.
Do the promises still hold on separate machines that lose power and links? Someone who wrote none of the code fixed this design before the run.

The machines, the network and the commands' loops are as above. The load has the seed 6704, and [the one checker](../docs/promises.md#the-checker) judges it.

| At (s) | Fault |
|---|---|
| 8 | The last 48 nodes start to join. |
| 14, 24 | One machine loses power for 5 s, and then all for 4 s. |
| 42 | One machine is paused for 20 s. |
| 66 | A site loses power for 15 s. |
| 96 | For 18 s, what one site sends takes 300 to 400 ms longer, and 2% is lost. |
| 118 | That site is cut off for 42 s. |
| 174, 180 | One machine comes back with the stores of second 58, and one with none. |
| 196 | What the site with two anchors sends is lost, for 12 s. |
| 224 | All disks are held to 400 operations a second, for 30 s. |
| 242 | The machines are parted six from six, for 14 s. After 9 s of that, all lose power for 6 s. |
| 284 | Two thirds of the smallest section leave, and their directories are deleted. One machine is cut off for 12 s meanwhile. |
| 320 | The load ends. Once its mail has come, a site loses power for good, and every mailbox is read at every survivor. |

- Delay and slow disks excuse nothing. Over 30 s pass after each outage before the next can begin, so that none excuses another's late mail.
- The machines record the faults' times. A partition's start and end are each noted a second early.
- Each machine keeps writing a file that it never syncs, which shows whether a power cut dropped anything.
- The run also fails if a leaver is not let go within 75 s, a node is not ready at the end, a node exits or panics, or `send`, `recv` or `verify` breaks its promise in the table above.

Not covered: all that the first run left out, the register, and revoked devices.

It was rehearsed twice at 568a6521, on five busy cores, with a namespace for each machine, a quarter of the load, kills for power cuts, and no delay or slow disks.
Both passed. With times halved, 1,565 messages took at most 18.5 s outside outages. That network split late and never merged, so the founding now waits up to 45 s for a split.
At full length, 3,086 took at most 13.6 s, with three splits and a merge. The judge failed a copy of the first record for each of five planted errors.

### It passed

It was made once, at dbb6c12c, and every step of the plan succeeded. [The report](separate-machines-report.txt) has each rule and each fault.
All 12,625 messages were delivered once and in order, and the longest wait outside outages was 8.6 s. The 331 complete drains lacked nothing. The chain had 38 links, with three splits and a merge, and no fork.
All 31 power cuts dropped unsynced writes. The machines were about a tenth to a third busy, so this says nothing of overload.
