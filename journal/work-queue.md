# A work queue

**Decision.** A sender may give a message a group. A queue in the client core lends the first job of each group, saves which jobs have ended, and acknowledges only each sender's ended prefix. A job that dies is copied to a second mailbox before it is acknowledged. Nodes do not change.

## The problem

One producer's 100 jobs of 0.1 s took 10.7 s with one worker, and 10.5 s with eight. A failing job held up all later ones, and the only way past it signed its confirmation.
The cause of both is that an acknowledgement is a position in a stream, and so covers all before it.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Jobs that end out of order | A record for each, in the commit of the client's cursors. Its loss only repeats jobs. | A stream for each group. A host may begin five a second, and each takes two sections' disks. Acknowledgements of single messages, which every member would check and store. |
| Where a dead job is | In the mailbox of an identity that follows from the owner's key. | On the queue's disk, which can be lost. Unacknowledged in the owner's mailbox, where it would keep all later jobs. In a stream to oneself, which any other reader would take. |
| Removing one dead job | A later letter names its copy, and the prefix without jobs is acknowledged. | A stream for each copy. That needs no such letter, but 5,000 deaths would take 17 minutes. |
| A retry | The copy is sent to the identity itself, so a command can retry beside a gateway that runs. | A mark in the queue's state, which only that process could set. |
| What a copy says of its job | An `Origin` in the envelope. | A header before the content, with which the largest file would not fit. A second letter, which is not atomic with the first. |
| When an attempt counts | When it is lent, with a sync. So a job that kills its process dies. | When it fails. |
| The default limit | 10 with a group, and none without, as before. | None at all: a bad job would then keep its sender's later ones in the mailbox until that is full. |
| Leases across a restart | They end, as before. | Saved leases. One whose response was lost in the kill would hold its group for a whole term. |

The gateway's backlog, with its turns for senders and for failures, moved into the core. Its tests of fairness run unchanged on the new queue. Senders take turns, so that one with 100,000 groups delays no other.

A queue reads the dead list once, at its first job with a limit. Without that, a dead job behind a slow one came again after the loss of the state, and could then be confirmed.

## Figures

`make interfaces ONLY='OneWorker|EightWorkers|Many|File'`, at 5615b1b0. 25 nodes and the client shared two cores of a busy machine, with disks in memory. Each figure is one run, in seconds from the reader's start.

| | Go | Commands | TypeScript | Gateway | Gateway, killed every 0 to 5 s |
|---|---|---|---|---|---|
| 400 jobs of 0.1 s, one worker | 40.8 | 41.9 | 48.6 | 42.4 | 45.1, with 12 kills |
| The same, eight workers | 5.6 | 5.4 | 7.0 | 5.7 | 5.8, with 2 |
| Gain | 7.4 | 7.8 | 7.0 | 7.4 | 7.8 |
| 10,000 jobs that take no time | 3.5 | 20.0 | 19.9 | 6.6 | 6.4, with 2 |
| One job of 20 MB | 0.6 | 0.7 | 2.8 | 1.2 | 1.3, with 1 |

The commands start a process for each job. TypeScript's store has a file for each record, and about a third of its time goes there.

On four nodes, by the commands:

| | One job | 5,000 jobs | 64 MiB |
|---|---|---|---|
| Dying | 0.09 | 9.4 and 10.8 | 8.0 |
| Listing | 0.03 | 0.8 | 1.1 |
| Retrying the last | 0.05 | 0.8 | |
| Retrying all | | 2.8 | 8.5 |
| Emptying | 0.03 | 0.13 | |

With mailboxes of 2 MiB, 75 jobs of 60 kB filled the list at 34. The others waited in the owner's mailbox, and all moved on as the list was retried.

`lanternet-lab sim --jobs` passed seeds 1001 to 1160, and 2001 to 2200. Seed 2122 failed at first, since the run's own tidying discarded jobs that it then waited for. It discards none now.
That seed also showed a reader that got its mail a minute late: a loss of power had left its drain waiting on two dead connections. The simulator has no pings on those, so real nodes may do better. That was not tried.
The simulator runs the queue and the receipts of its copies. The removals of a dead list have a random test of their own, and TypeScript's queue has only tests on real nodes.

## What was wrong at first

- A removal was written before the prefix was acknowledged, and a stale copy counted as a job. A full list takes no removal, so a retry of all could stop there.
- `work`'s commands outlived a kill, and ran beside the next attempt. Their input is now locked, and the next run waits for the lock. A signal at the parent's death would not reach a shell's children.
- A command that could not be started used up every job's attempts.
- An empty group, as from an unset variable, meant none.
