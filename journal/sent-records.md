# One record for each sent message

## The problem

The client forgot a message once it was delivered, so each application kept a ledger of its own. The gateway had records, queues, marks of the last outcome, runs and two queues for stamps. `send` had a note for each owed receipt, and a directory of recipients.
All committed apart from the client, and only order or content tied an entry to its message. Nobody could list what had become of earlier mail.

## What was built

`internal/protocol/sent` changes an ordered map, and does no I/O. The client commits each change together with its stream's records of the same turn. A record names its message by recipient and `Sending.Number`, which stay when the message moves.

- A gateway's key is the record's key. The gateway makes the record with a draft of the message, and the client binds and ends it. The gateway no longer syncs inside `Config.Ended`, under the driver's lock.
- The path of an owed receipt file is the record's key too. So "never drop a gateway's key or an owed receipt" is one rule: retention spares records with keys.
- The gateway's stamping and renewing moved into the client, and serve all three.
- Receipts share their attestation, their run's hashes, their key and their links, with a count of users.

## Options

| Where finished records live | |
|---|---|
| A second file, written in `Config.Ended` | It commits apart, which was the problem, and doubles the syncs. Not built. |
| The state file, and sealed segments beside it | Opening stays quick at any size. But stamps, replies and erasure change old records, so it needs an overlay. Built only in TypeScript, whose stores load every record at the start, and which keeps no stamps. |
| **The state file** | Chosen. `boltfile.Open` checks the whole file, so the default size is small, and `lanternet sent` reads its page without that check. Each record has a checksum of its own for that. |

| When a receipt is stamped | |
|---|---|
| Before `send` exits | It adds the anchors' time to every command. Not built. |
| Only at its export | Last week's receipt could then never be proof. TypeScript has only this, since it can neither stamp in batches nor renew. |
| **Five minutes later, or at the next start** | Chosen. A `send` with no other in the next two days still leaves a receipt that cannot be stamped. |

| What can be withdrawn | |
|---|---|
| Any saved message that a durable mark calls unshown | A restored backup has the mark, while its original has sent the message. Not built. |
| **What this run has saved, and shown to no node** | Chosen. It is the rule by which a message may move after a rollback. So the commands cannot withdraw. At the gateway the key must not have been offered to the log, and is then spent. |

An index by ID for every record would let the libraries note each reply. It is a write to a random page for each message, so only records with keys, or that ask for a confirmation, have one.

## Migration

A journal of format 9 is moved in transactions of 1,024 records, since bbolt's time grows with the square of a transaction's random writes. Pending records are then aligned with the client's messages by the old rule of order, once.
The old gateway checked a message's content when its receipt came, and called a mismatch unknown. The migration checks before the message can leave, and withdraws a stranger.

## Figures

These are from three cores of a busy machine, with files in memory.

| A page of 100, of a million records | Go, with the opening of the file | TypeScript, in an open client |
|---|---|---|
| The newest | 4 ms | 4 to 14 ms |
| The oldest | 1 ms | 2 to 4 ms |
| To one recipient of 1,000 | 1 ms | 31 to 41 ms |
| In a state that one in 10,000 has | 4 ms | 20 to 32 ms |
| The newest 1,000 | 10 ms | 19 to 33 ms |
| Opening a client | 2.6 s | 0.2 s |

```sh
go test ./client -run '^$' -bench Records -benchtime 5x
(cd clients/typescript && npm run build && node dist/test/records.bench.js)
```

Opening a Go client with 75,000 records, which is about the default's most, took 0.1 s of CPU, and 0.6 s while other tests shared its cores.

TypeScript's first index was one record, with a varint for each recipient of each piece. Each new piece wrote all of it, and a million records were not saved in 400 s. It now has a record for each 64 pieces, with fixed numbers.

6,000 messages through the gateway took 7.0 to 7.6 s before, and 6.7 to 8.9 s after, in four runs each by turns. Through TypeScript they took 5.0 to 6.0 s, and 5.5 to 5.9 s. A single earlier pair of 3,000 was worse: 3.0 against 4.5 s, and 2.3 against 3.4 s.

160 new seeds of `sim --users` passed. The simulator found no bug in the ledger or the key log. An independent check found that a withdrawal of a delivered key answered 204, and that a restored gateway did not list the keys that only its log had. Both are fixed.

## What is left

- `client`, the gateway and the commands did not get 3,000 lines smaller. The ledgers that went came back as migrations, and the stamping only moved.
- Replies are kept as before: by the gateway with their records, by the commands in `answers`, and by the libraries in memory. A TypeScript record has no confirmation, and its receipt has no stamp unless it is exported in time.
- TypeScript cannot withdraw a recipient's first pending letter, on which its outbox is at work.
