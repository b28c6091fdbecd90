# Succession of the network file

**Decision.** The network file holds numbered revisions, as TUF's root does. Each names the anchors and the offline keys, is signed by most of the old offline keys and most of the new,
is taken only in sequence, and lasts for a year. A checkpoint says which revision its seats refer to, and counts only while that is in force. Anchors sign with keys of their own.
[docs/protocol.md](../docs/protocol.md#revisions) has the rules, and [docs/security.md](../docs/security.md#the-offline-keys) what each stolen key can do.

## The problem

A review read the code for what would stop a network within years. The anchors were hashed into the network's identity, so one that was lost or stolen stayed so. With half of them gone nobody can
join, and at the target's churn of 2% an hour the network then loses 38% a day (calculated). And a founder's one `node.key` was the first quorum, the anchor and a key in daily use on a public port: enough to forge a receipt file.
Neither could be mended once a network had been founded.

## The options

| | For | Against |
|---|---|---|
| Found a new network | No code | Every signature covers the network's ID, so all mail and all streams are lost. |
| Anchors sign their successors | No further keys | The keys that are exposed are the ones that could make a theft permanent, and lost anchors sign nothing. |
| Sections vote | No authority | A newcomer needs the anchors before it can trust any section. |
| **Offline keys, with numbered revisions** | Known to work, and used about once a year | People must keep keys, and remember the date. |

Within that:

- **A revision names its predecessor by number, and its signers by key.** A hash of the predecessor and a certificate by seats would have been shorter. But then nodes that had taken different rivals could never meet again. As it is, one revision that both sets of keys have signed follows both.
- **Revisions travel beside proofs, and not in them.** Inside, a revision that follows the other rival would make a whole proof invalid, and so a rival would freeze mail after all. For the same reason a checkpoint
  under an unknown or retired revision is stale, and not invalid.
- **Anchors do not sign the revision's ID.** Their statement is about a key. So a new anchor can sign before it has heard that it is one, and signatures that operators are gathering survive a renewal.
- **Nodes spread revisions by anti-entropy alone.** Greetings and questions carry the latest ID, which costs 32 bytes each. A flood would have been a second mechanism, and would still have missed whoever was cut off.
- **The successor says when the old anchors retire.** If they stopped counting the moment that it arrived, a receipt file made a minute earlier would no longer verify. If they counted until their own expiry, a stolen key could not be revoked.
- **Where the file and the store differ, the file wins.** Otherwise a user who had been misled once could not be put right. A file that is merely older takes nothing back.
- **Anchors' endpoints are now signed.** They were outside the identity so that they could be edited. Revisions come from strangers, who must not be able to redirect them.
- **Section keys do not name a revision yet.** Nothing that a revision changes enters the validity of a link: members judge expiry for themselves at the door, as they judge a ticket's age. Tickets will need it, since a proposal's validity must be objective.
  For them the terms have `admission`, 4 KiB that are signed and passed on unread, so clients will not have to change. `tools/audit` reads no checkpoint and no network file, and did not change.

## What was run

| | Result |
|---|---|
| 14 processes under load; one anchor and one offline key replaced by three and two, with two nodes down; the old anchor killed; a rival, a rollback, a skipped number, and a lost store (`TestTheAnchorsAreReplacedUnderLoad`) | All 1,343 messages read once and in order. The slowest receipt took 0.3 s. |
| `up` with 50 nodes, and then again from a build whose `time.Now` was 400 days ahead | Up in 2 s, at revision 2, with both messages in the mailbox. |
| Simulated: a section cut off during the change, a disk rolled back, all anchors lost for a key's lifetime first, rivals on two sides of a partition, and 400 days without power | `internal/lab/sim/succession_test.go` |

## Wrong guesses

- We expected a newcomer under an expired file to stop at its first step, for want of a checkpoint. In a network's first six hours the first key is live and needs none, and a node that was just evicted needs none either. Only the members' own refusal keeps those out.
- The design said that expiry stops joins. It has to stop checkpoints too, or it would not bound what retired anchors can do. So it also stops new clients, receipt files and revivals, and `up` must renew the file before it signs a checkpoint.
- "Switch the old anchors off" strands whoever has only the old file. No signature helps with that: they need a recent file, or the name of any node.

## What is left

A rival was reported only where it was seen, until [K15](bugs/K15.md). Nothing stops the holder of an offline key from signing two drafts with one number, but for a warning.
