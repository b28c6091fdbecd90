# Stopping, leaving, and the floor of four

## The problem

A network of one section could shrink to one member, which then signed receipts alone. Three things combined:

- SIGTERM meant "leave for good", and service managers send it at every restart. A shutdown of 25 hosts left one member, in 6 of 6 runs.
- `min_seats` was waived for a network's only section. In the manual's example of four hosts, one disk held the only copy of 61 messages with receipts.
- Founders had no ticket for four hours, so one that was evicted in a reboot stayed out. Rolling reboots of 25 left 12.

## How a node is asked to leave

| Option | |
|---|---|
| A path on the admin port | Any local user can reach it, and so can a web page. The port may be off. |
| A call to the API, signed with `node.key` | `leave` would have to be told the port, and a public port would take orders. |
| A Unix socket in the directory | Its path may have about 100 bytes, so a node in a deep directory would not start. After a kill it is left behind, and copying tools trip on it. |
| **A signal, and an answer in a file** | Chosen. The kernel decides who may ask. The store's lock names the process, so there is no stale pid file. The answer outlasts the process. |

`leave` says that a node has left only once the node has written that and has closed its store. A node deletes the file when it starts.
The request is not saved. A node that is restarted while it leaves stays, so an operator who has changed their mind at the floor has a way back. [The other members](bugs/HG80.md) forget its notice only if their section cannot merge.

## The floor

The only section's floor is `min(min_seats, 4)`, and every other's is `min_seats`, as before. It is a rule of the program and not a field of the network file, so no network's identity changes.

- **Why not `min_seats` for the only section too?** It cannot merge. A network of ten would keep its dead listed until they cost it its quorum.
- **Why not four whatever the file says?** Only a file that was edited by hand has a `min_seats` under four, and `network found` now refuses one. About 90 tests of `core` make a handover by having one of four leave.

## Networks of under four

| Option | |
|---|---|
| They give no receipts until they have four | An upgrade would stop a working network, and its newcomers take four hours each. |
| Founding is as before, with a warning | The manual's first example would still make a lone signer by default. |
| **`init` demands four founders, unless it is given `--trial`** | Chosen. A smaller network goes on and never shrinks, and `status` warns of it. |

The file `generation` stays. It guards trial networks and those of earlier programs, and in any network it keeps the old stores of a few founders from reviving the first key.

## Founders' tickets

A real ticket needs most anchors' signatures and proofs, and `init` holds only one anchor's key. A field in the file would change its format, and would not help a network that exists.
So the founder's entry in the file is its ticket, which every node can check already. It is good for the founder's own place, for one ticket lifetime, and for as long as the first revision is in force.
The first census lists founders without an expiry, and is part of the network's identity, so displacement looks theirs up.

## Knowing whether a node has a seat

A leaver that knew of no seat listened for 15 s, in case a section called it, and then said that it had left. That was wrong whenever its section could not reach it ([CH3](bugs/CH3.md), [OP11](bugs/OP11.md)).

- A key gets the mark `never-seated` when it is made, and loses it before the first frame that follows its first address. Such a node leaves at once. The mark names its key, and a founder ignores it. The mark has since gone, as a backup brings it back ([WA63](bugs/WA63.md)).
- A node that has caught up in a section that lists it knows its seat, unless it drew that address within a key's lifetime and was not new then.
- Any other leaver visits each section in turn, and needs over a third of its members to confirm a key that lacks it. No directory of an earlier program has the mark, and none needs it.

This replaces the 15 s, its extension at each call, and the separate rule for a restarted leaver's own section. The search is linear in the number of sections, and runs after the node has been released from the seat that it knew of.

**A wrong guess:** that the node could ask about distant sections from where it was. A node that no section lists never came to trust a distant key that way, so it moves there, as a newcomer does.

## A section that restarts whole

In a test of two sections of seven, one that was put back across a handover forked its key within a second, and was still cut off eight hours later.

| Whom it waits for | |
|---|---|
| Every neighbour | One dead section would stop the handovers of all around it, and each node would open hundreds of connections at its start. |
| Any one answer | One hostile or lagging node would be enough. |
| **A quorum of any one neighbour** | Chosen. Members start with different neighbours, so between them they ask all, and one that learns of a later key tells the rest. |

The wait ends after five minutes, since a section must outlive its neighbours. That is a new timer, and none can go for it.
At first it lasted half of the key's remaining life, up to three hours. Four fault tests showed the price: after a power cut beside a dead neighbour, a section evicted nobody, and was late for its revival. That is far likelier than a rollback during which no neighbour can be reached.
Members that have stayed up vouch for the key in `Contents`, so an ordinary restart asks no neighbour.
Mail does not wait for the check, since a power cut would then make a section's own mail depend on its neighbours.

## `--without`

The flag named members and no key, so one that was left in a unit could lose mail at a later restart. To bind it on the disk at its first use would fail in a rollback, which is when it matters. So the flag itself names the generation, as `status` prints it.
