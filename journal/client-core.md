# Devices, files and stamps in the simulator

**The problem.** Of the 281 bugs before release 252d2197, 134 were in code that the simulator never ran. Package `client` held about 2,900 lines of policy, on goroutines and the real clock. The simulator never ran the default reader, `Release`, or 14 of the core's 26 inputs.

## What moved

| Job | Type in `clientcore` | What the driver keeps |
|---|---|---|
| Finding a reader's place | `enroller` | The device's key |
| Adding and removing devices | `deviceEditor` | Nothing |
| Listings, discards and rules | `mailbox`, `poll`, `lister` | What a discard reports |
| Proofs, stamps, seals, renewals | `gatherer`, `stamper`, `receiptFinder` | The founders' proofs, which only receipts from before wire format 3 need |
| Putting files together | `Assembler` | The spool and the endings, which need a disk |
| Pacing a file's parts | `Bursts` | A file's record and copy, and the signing |

The offline check of a receipt is package `dossier`. `client.Dossier` keeps its fields, since a program cannot name an internal type, and copies them to and fro.
The inputs `Try`, `Tried`, `SetDevice`, `Enrolling` and `CheckDevice` went, with the results `Attempt` and `NeedsDevice`.

**Two ways to ask a quorum remain, both in the core.** A quorum read has one member gather signed words. A listing is unsigned and may have thousands of pages, so `poll` asks each member. To make them one, members would have to sign listings.

**Coroutines lost.** With `iter.Pull` the moved code could have stayed sequential, and would read better than chains of continuations. But a coroutine must be resumed under the thread locking with which it was made, or the runtime ends the process. Any goroutine of an application may take a turn, also one that is locked to its thread. This was not built.

**What changed all the same.** A proof that fails half-way leaves a dossier as it was. A poll counts an answer that comes between its rounds at once. A member is passed over for a minute if a caller gives up a stamp or a proof while it waits for that member; after a cancellation that was 5 s.

**A field in `Identity` lost.** A pointer to the reader's own rule took an idle identity into the next size class, over its limit of 512 bytes with a stream. The machine has a map instead.

## The draw

`lanternet-lab sim --users` has dice of its own, so no other seed draws another run. Two to four users have up to six devices each, with the shipped defaults. Some hold their messages as a gateway does, some have numbers, and some have a line of 256 kbit/s. They use every input of the core. Their clients are killed, closed, put back to backups and lost, and their stores fail. The network suffers the campaign's faults and attackers, and in one seed of four a siege. In another of the four, whole sections are put back instead.

A run fails unless, among other things:

- a letter is read with its content, in order, once in a session, and never after its acknowledgement was saved;
- a complete drain, a listing and `HasMore` miss nothing that has a receipt and is owed to a listed device;
- a withdrawn letter that was never released is never read, and a saved one ends;
- an added device is listed, a removed one is not, and there is one first reader;
- a stamped receipt verifies offline, and every task ends once the network has healed.

A seed takes about a second of one core.

Seven planted bugs (`make mutants ONLY=users:`) are each caught.

## Coverage

These are the statements of `clientcore` that `internal/lab/sim` runs, by `-coverpkg`. The other tests are those of `-short`, the turmoil's seeds, and the scenarios of salvages, ranks and closed streams. The rest of the package's tests were not run, so each figure is a lower bound.

| | Statements | The other tests | The 32 seeds of users, and DV90's script | Both |
|---|--:|--:|--:|--:|
| Before the move | 3,664 | 80.8% | | |
| After it | 4,923 | 62.4% | 84.7% | 88.9% |

Most of what is left is rivals, withheld mail, replies, and files that a gap has divided. Five seeds of the other draws kept their traces through the move.

## What it found

[DV90](bugs/DV90.md), in both clients, [US1](bugs/US1.md), and a further case of [K43](bugs/K43.md). The other failures of the first seeds were the model's: users who never emptied a full mailbox, a slow line with an hour of mail, a block that came back with a restored section, `Late` on mail that another device had overtaken, and a quorum of old disks that [waits for its operators](bugs/WA78.md) because one member, or a reserve, had kept its disk.

**A slow line must bring packets.** At first it brought pieces of 16 KiB. In one seed a drain then saw no bytes for seconds, asked all 30 members, and never got a whole page. With pieces of 1,400 bytes that seed passes.

**A loser that is killed stays listed.** If the later of two first readers stops between writing its rule and withdrawing it, the identity has two devices, and nobody has added the second (3 seeds of about 350). Mail is then kept for both, and the list shows both. That reader cannot tell itself from a winner that was put back to an early backup, whose withdrawal would lose mail. So it stays, and the check allows it.

## What remains before this is the default

- The campaign's and the turmoil's applications still acknowledge as one device, and hold nothing. To change them redraws every seed that a test names, so those must first become scripts.
- A session repeats the driver's bookkeeping of queues and files, in `users_send.go`. That goes once the core keeps a record of each sent message.
- The draw sets no deadline for a single message, has a section of the real size in one seed of 16, and does not encrypt. It has no replies, and does not revise the network file, so seals are tested only on real processes.
