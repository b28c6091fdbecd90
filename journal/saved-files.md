# One rule for saved files

**The problem.** Independent tests lost, doubled or changed saved files in five ways: [LO1](bugs/LO1.md), [LO5](bugs/LO5.md), [LO7](bugs/LO7.md), [WA1](bugs/WA1.md) and [WA2](bugs/WA2.md).
A file counted as saved before it had a place, its progress was a count of whatever followed that place, and its copy had no hash. Each client had some of these faults.

## The rule

1. A file is saved once one record fixes its place and the hashes of its content. Its numbers are then for its parts alone.
2. Each part is checked against that record before it is signed.
3. No close, kill or failure of the store ends a file. Its receipt does, or its user, by withdrawing it or deleting its copy.

The network can still end it as it can any message, as "may have arrived": by a rollback, or by closing its stream after 48 hours.
To start it again in a new stream would be safe only if no other copy of the sender could have finished it, and no copy can know that.

Both clients have a sweep: at each write to the store in turn, the client is closed, killed, failed, or backed up and restored.
Only the chosen designs were built. The others were rejected by reasoning.

## A backup that is behind its original

| Design | Why not |
|---|---|
| Keep the stream after a recount, and recount each burst | Members recount 256 messages, which is 8 MB of a file of up to 64. |
| Encrypt the file up to the stream's head, compare the hashes, and jump there | It saves the upload. But it is a second way through a file, with up to 64 MiB of work to answer one receipt. |
| **Pass each part but the last on any later receipt** | Chosen. The last part's receipt proves all before it, so a wrong guess gives no receipt, and never a false one. |

## A copy that is missing

We first meant to refuse the directory, as for a damaged copy. But a backup of a running client lacks the copy whenever the file was saved, or ended, while the backup ran. All other mail in that backup would be stuck, for a file that the backup never owed.
So a copy gets its name only once it is whole. A missing copy ends its file alone, with an error. A copy that has changed is damage, and the file is kept until the copy is mended or deleted.

The content could be inside `client.db`, which would leave nothing to pair. That file never shrinks, and is read whole at each start.

## A store that fails

The Go client stops, as for any failed commit, and the next one goes on. A TypeScript client outlives failures of its store, so its file tries again. `flush` rejects meanwhile, or a program without `onTrouble` would hang in silence.
