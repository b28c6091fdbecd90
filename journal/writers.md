# Whose mail is counted together

**Decision.** Order and counts belong to a `mail.Writer`: one key, under one grant, in letters or else in unlocks. Rules belong to an identity. A device's cursor belongs to its key.

## The problem

All three were kept by `Stream.Sender`. One key can act for two identities, or under two grants, and the inverted key of an unlock is a real key. So a stranger could loop a reader ([HX5](bugs/HX5.md)) or falsify its count ([HX9](bugs/HX9.md)), and a device that was granted again could not send ([GX10](bugs/GX10.md)). TypeScript already kept all by the signer's whole encoding.

## Options

| Option | Verdict |
|---|---|
| Blocks by identity | Members call a blocked identity's unlocks unruled, so the entry would still flip. |
| `Sender` itself becomes a hash | It is a documented field, and names each stored box. |
| A struct of key, grant and form | Accounts keep only a hash of their owner, and a grant's handle may be made anew at another address. |
| A hash that is the key itself for plain streams | Chosen. Plain mail costs nothing more, and keeps its stored keys. |
| One order across a key's grants | Members would have to find outboxes under grants that they are not told. |

## Why two grants are two senders

A removal ends a device, and a later grant of its key begins another. One order for both has the faults of [one order for all devices](revoking-devices.md#options). Whoever held the old grant can have used up the ranks, and its uncertified messages stay in their outboxes for good, where later mail would wait behind them. In 16816792 that order was also why the new grant's mail hung, and TypeScript readers never kept it.

So a letter under a new grant can be read before an unread one under the old. A Go reader of 16816792 kept those in order if the new letter had a guessed rank, and that is given up. It still parks letters by their key, which keeps some of it.
