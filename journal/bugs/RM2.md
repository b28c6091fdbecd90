# RM2. Identities that were made known beforehand can keep everyone from opening a stream

State: open.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Fifty identities open a stream each while there is room, and then more, until the outboxes' part of the disk is full.

**Cause.** A head is kept for 60 hours, and for good if its stream [has no date](../closing.md), identities are free, and an identity that is known may always have 64 KiB of heads. [RM5](RM5.md) was the quicker way.

**Known issue.** A hostile member, or more slowly a stranger, can open some two million streams in a section, after which nobody there can open another for 60 hours or, if those have no date, until the operators give more disk. Streams that are open go on, and nothing is lost.

**Test.** `TestIdentitiesThatWereMadeKnownCannotKeepOthersFromOpeningStreams`, which is expected to fail.

No fix is possible while streams are free and are never forgotten, for the reason that [DX4](DX4.md) gives. A share for each member would only send the attacker to the other members' entrances.

Closing does not change that, since nothing may be closed under 48 hours old. These were argued since:

| Idea | Why not |
|---|---|
| Shares that shrink as the room does | It would pass the test, with its fifty identities. With one identity for each head, the share is under a head. |
| The last part goes to senders that are older than the flood | Identities can wait. |
| Streams with no date get only half of the room | A flood would then heal by itself. But half the effort stops all rules and new gateways for good, nine dated streams a second keep up the rest, and DX4 fills a section for good in any case. |
| Close young streams under a flood, now that a closed one leaves [a fingerprint](../closing.md#fingerprints) | New streams could then open. But a flood would take away the receipts that senders may fetch for 48 hours, and streams with no date cannot be closed. |
