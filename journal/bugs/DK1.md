# DK1. If most of a section comes back from snapshots or lies, a drain can end early, or the key can fork

State: reopened as [KN7](KN7.md). It is part of what is left of DX1.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Four of seven sign a receipt with a fifth, which is then cut off. They are restored from snapshots taken just before, and with the last two say that the mailbox is empty.

**Cause.** Old disks and hostile members together are taken to be at most a minority.

**No fix is possible** while a section that restarts whole goes on beside even one dead member. Take two runs of a section of 25, in which D is any set of up to four members.
In the first, all lose power at some moment, and all but D start again. In the second, from that same moment, D and 17 − |D| of the rest sign a receipt, while nothing reaches the remainder. Then D is cut off, and the rest are started from their disks of that moment.
Each of the rest has the same disk and gets the same messages in both runs, so it does the same. If the section goes on in the first, it denies the receipt in the second. A hostile member can act as one whose disk is old, so any mix of 13 will do.
To wait for all 25 would break the demand that a section survive a power cut with about 21, and would not be enough: with D empty the two runs are the same for everyone. Only a counter that snapshots cannot roll back tells them apart, and volunteers' machines have none.

**An attempt to beat that,** by a developer who did not write it. The argument is about what members hear from each other, so each idea looks for a witness outside.

| Idea | Result |
|---|---|
| Ask the neighbours for the section's latest key | **It works, and is built** (`recovery/keycheck.go`). A key that a quorum of each neighbour holds is not forked. It does nothing within one key, or in a network of one section. The section then stops: [RB1](RB1.md). |
| Ask the sources for the receipts that they hold | "Nobody knows all the sources" is untrue, since the prefixes list every section. But in the second run D can lead the round, and give the receipt to the client alone. And one dead section would stop every restart. |
| Have sources keep bodies until the destination's next key | [Built](../restored-sections.md). That restores mail from other sections later. The drain in between is still wrong, and mail within one section has no other source. |
| Give the disk's marks to neighbours too | [Built](../restored-sections.md). It exposes every snapshot that is over 30 s old, in a network of several sections. A fresher one passes. |
| Have a neighbour countersign each receipt | This does tell the two runs apart. It adds a round between sections to every message, stops a section whenever its neighbours are down, and fails again if those are restored too, as on one host they are. |
| Go by clocks, or by the kernel's boot ID | A restored disk shows the same gap and the same new boot as a power cut. |
| Have the reader remember | A reader cannot miss a letter that it has never seen. The sender can, and its client reports that. |

So the argument stands for receipts within one key, and for a network of one section: no witness outside the section need have seen the receipt, unless every receipt waits for one.

**Test.** `TestAMajorityOfFreshSnapshotsLooksLikeAPowerCut` shows the limit, and that the mail returns with its holder. `TestWholeRestart` is for the neighbours.
