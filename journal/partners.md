# Partners: names, and one message to many

**Decision.** A name is a file that holds an identity. A message to many is one ordinary message for each recipient, all saved in one commit. [It had a ledger of its own](#the-second-ledger-goes) at first, which the next three sections describe.

## The problem

A partner was 60 characters in every command and every listing. A notice to 200 took 13 s as a shell loop, which could not be resumed. A gateway's batch took 0.3 s, and no file.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Where names are | A file for each, published by a link, so two commands need no lock and none can replace a name. | One list, which needs a lock. Names in the network, which nodes would hold and someone would have to arbitrate. |
| Names in the gateway and the libraries | None. A program has its own table, and a gateway's tenants must not see its user's. | |
| What is saved first | The content once, and then at most 128 MiB of copies at a time. | Every recipient's message. The client keeps a copy for each, which is 12.5 GiB for the largest file to 200, and a kill could still part them. |
| The same command again after a kill | It is refused with the exit code 8. | Taking it for a resume. A daily notice of the same text would then never leave again while one recipient was stuck. |
| Confirmations and replies | Refused with `--to`. | A wait for many answers. |

## A backup sent it twice

The first build drew each recipient's stream and salt when that message was saved. An independent test backed the directory up while a message to many was unfinished, let it finish, and restored the backup. All 60 got it twice.
Now the stream's nonce and the salts follow from a place that is saved with the content, so a backup is an ordinary old copy of the sender.
Each first message then asks for its rank, since two copies must not sign different guesses. That took 200 recipients from 0.8 s, in one run, to the figures below.

## The second ledger goes

Recipients that had yet to have their turn were only in `mailings/`. So later mail overtook them ([WX8](bugs/WX8.md)), `sent` denied them ([WX10](bugs/WX10.md)), a backup could part the two ledgers ([WX45](bugs/WX45.md)), and stuck recipients kept the turns ([GX24](bugs/GX24.md), [GX25](bugs/GX25.md)).

`Records.SendAll` now signs every recipient's first part at once, and holds the store's commits until the last. A backup is from before that commit or after it, so it needs no place. A file has one copy, which the last of its letters removes.
The records' keys say only what the command still owes: its report, and each receipt file.

| Question | Chosen | Lost, on paper |
|---|---|---|
| A recipient has an unfinished file | The new message is signed in a further stream, which leaves the file its numbers, and asks for its rank once the file has ended. | Refusing the whole: one blocked partner would stop every later notice. Unsigned records with drafts: a second queue that every other send must look into. |
| One copy of a file | Each letter's record names it. | Hard links, which most backups turn into 10,000 copies. |
| What the release has saved | It is imported as the state opens, at its place. | Keeping its code until it has finished. |

**Cost.** Each recipient's first part, of up to 64 KiB, and a hash for each later part are in memory and in `client.db` from the start. The commit copies them several times, so a file to 10,000 takes 1.4 GB of memory, where it took 134 MB.
The files of all recipients now move together, so the first is whole later than before.
Four nodes and the command shared one core, with disks in memory. Each figure is one run, with the command's peak memory.

| Message | 16816792 | Now |
|---|---|---|
| A text to 10,000 | 32 s, 115 MB | 21 s, 341 MB |
| 100 kB to 500 | 11 s, 213 MB | 16 s, 186 MB |
| 2 MB to 100 | 40 s, 67 MB | 45 s, 87 MB |

## Figures

`go test ./internal/livetest -run '^$' -bench Recipients -benchtime 1x`. 25 nodes and the client shared two cores of a busy machine, with disks in memory. Seconds until all have receipts. A range is three runs. The others are one, from before the places were fixed.

| Recipients | 2 | 200 | 1,000 |
|---|---|---|---|
| `send --to` | 0.26 to 0.28 | 1.1 to 1.7 | 4.9 to 6.4 |
| With stamped receipt files | 0.09 to 0.29 | 1.0 to 2.2 | 5.5 to 6.8 |
| With a file of 100 kB | 0.28 | 21 | 69 |
| Go, by `Queue` | 0.33 | 0.76 | 3.7 |
| A gateway's batch | 0.08 | 1.1 | 4.8 |
| TypeScript | 0.57 | 4.7 | 23 |

A file is encrypted, stored and relayed once for each recipient. On four nodes a quarter of TypeScript's time went to the joint keys of signers, which it sums in JavaScript.
Loopback is exempt from the limit on new streams. From another host, 200 recipients need at least 20 s by that limit, which was not measured.
