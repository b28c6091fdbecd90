# One file for a gateway's state

**Decision.** The gateway's client keeps its records in `journal.db`. A 200 waits until the key log has the receipt.

## The problem

The journal has each key's content, and the client its signed message. They were two files, paired by order. That is right after any crash, and wrong for a backup that copies them at two moments.
[BI6](bugs/BI6.md) mended one such case. [LO6](bugs/LO6.md) and [LO8](bugs/LO8.md) were two more, and each lost messages that had a 202.

## Options

| Design | |
|---|---|
| A counter in both files, and a refusal if they differ | Nearly every backup of a busy gateway would be refused. Not built. |
| Each record names its message's salt | This was our first guess. It pairs rightly, but if the client's file is the older, the signed message is in neither, and the log grants the key to no other. The journal would need the message too, and the client a way to take it back. Not built. |
| **One file** | Chosen. A copy of it is a state that a crash could have left, which the gateway already survives. A copy that mixes two commits fails its checksum, and is refused. |

`client/client.db` stays, and is not read after the first start. It shows that a journal has been there, and its format keeps the first release, whose journal had none, from starting.

## Large contents

Files of up to 64 MiB stay outside, since bbolt never shrinks and a long copy is more often torn. So a backup can lack them, or have a part. Each is checked against its hash before it is used: see [WA3](bugs/WA3.md).

## What is left

[GS1](bugs/GS1.md) and [GS2](bugs/GS2.md).
