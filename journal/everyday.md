# Everyday faults, and one judge for them

**Decision.** The schedules that first showed the faults below, in a Python driver with a checker of its own, are part of `internal/livetest/record`, and share its judge.

## The problem

The outside checker passed at aae01a19, and plain use still lost mail. That checker has its own client and a short dial-back, so it tries neither the shipped clients nor the default admission.

## The options

| | |
|---|---|
| Keep the Python checker | It would be the fifth that judges real processes. |
| `tools/outsider` | It has namespaces and disks, but its checker verifies signed bytes, which the shipped commands do not print. |
| **`livetest/record`** | It already judges what the shipped clients are told. It lacked machines, and rules for restores and for late letters. |

The code that makes a namespace and a disk is now in both `record` and the outsider, which shares none on purpose.

Where the two sets of rules differed, the stricter stayed:

- An outage excuses a wait only if it began before the deadline was over.
- Order is also demanded of messages whose sender was killed before it answered.
- A restore excuses missed or given-up mail only after it has happened.
- Mail for the audited mailbox that was only saved must arrive too.
- The application calls `Send` and not `Save`.

Three limits are new, since the first driver only measured: no section under four members, 5 s for a receipt after a change of address, and 1 s for the median POST beside silent members.
In `four-young-loss` the operator names those whom `status` lists, where the first driver always named the node itself.

## At aae01a19

| Schedule | Failure |
|---|---|
| `defaults-devices` | In all five cases a device got no mail, and its drain exited with 0. |
| `shutdown` | 24 of 25 left, one served alone, and no new client could start. |
| `four-sigterm`, `four-young-loss` | The section shrank to one member, whose store had the only copy of 97 messages with receipts. |
| `four-reboots` | Three members were left, and a receipt took 51 s. |
| `roaming` | A receipt took 77 s, and a letter 113 s. |
| `silent-members` | The median POST took 5.1 s with one or three silent, and 10 s with seven. |
| `defaults-order` | Messages were read as 1, 3, 5, 2, 4, 6. |
| `restore-all-four` | Nobody reported the rollback, and the gateway and the application got no more receipts. |
| `defaults-saving` | None of five messages was pending. |

## After the fixes

The host withheld 30 to 70% of the cores during the later runs, and other tests filled them during the first.

| Commit | Passed | Failed |
|---|---|---|
| 42650112 | 16 | `roaming`: a receipt took 9.1 s. |
| 7cbe8adb | 10 | `defaults-order`, before its fix. |
| a173ff7b | 6 | |
| a8e0d25a | 1 | `backups`: while the network grew, the gateway had no receipt for 47 s, and the other senders waited up to 13 s. The cause was not found. |
| f5a9cfc6 | 2 | `restore-all-four`: the writer of the gateway's key log never noticed the rollback. 9c7f3655 fixed that. |
| e37dad4e | 30 of all 31 | `roaming`: a receipt took 7.5 s. |

Both times `roaming`'s slow receipts were of the gateway's first posts, from before any address had changed. Its limit holds for the whole run, and has been left so.

Two things passed the rules, and should not be so:

- At e37dad4e a `send` with state was refused for 20 s in both `reboots*`, while all four anchors were off and the section was serving. The earlier runs had no such refusal. Stopping only the four anchors does not reproduce it.
- After a rollback at f5a9cfc6, `send` named only its last message to each recipient as perhaps lost, though 13 were. The judge asks for a report from each sender, and not for each message.

## The schedules

In `make everyday` each node and each user has a machine of its own: a network namespace, and an ext4 disk that forgets what was not synced when it loses power.
The users are `send`, `recv`, two devices, a gateway, a Go application, and drains with no state. A schedule takes up to seven minutes and about a core, and as many run at once as there are cores.
It needs iproute2, util-linux, `mkfs.ext4` and loop devices.

| [Schedules](../internal/livetest/record/everyday_schedules_linux_test.go) | Faults |
|---|---|
| `power`, `power-in-split`, `dark-power` | Power cuts of everything, with slow boots; during a split and a merge; and with no connection closed |
| `shutdown*`, `rolling-sigterm`, `reboots*` | SIGTERM to all nodes or to each in turn, and slow reboots, with and without tickets |
| `upgrade`, `hasty-upgrade` | Restarts as another build, and with no wait for readiness |
| `four-*` | The same on the manual's four hosts, and the loss of one's store |
| `laptops`, `uplink`, `roaming` | Users sleep for longer than a key lives, lose their lines, or change their addresses. After a change a receipt may take 5 s. |
| `sleepy-nodes`, `silent-members` | Up to seven members sleep. Most POSTs to a gateway must then take under a second. |
| `backups` | Users and two nodes are put back to before a split and a merge |
| `restore-three-*` | Three of four hosts are put back. The network may wait for its operator, and must then lose nothing. |
| `restore-all-*` | All four are put back. Mail since the backup may be lost, if its sender reports the rollback. |
| `defaults-*` | No fault of the network: mistakes with devices, two clients of one identity, and a client killed offline |
