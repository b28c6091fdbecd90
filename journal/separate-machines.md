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
