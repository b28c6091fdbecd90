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
The request is not saved. A node that is restarted while it leaves stays, so an operator who has changed their mind at the floor has a way back.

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
