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
