# ST1. The heads of finished streams stay on disk for good, and in the end no new stream is taken

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** It is the price of [RW1](RW1.md).

**Cause.** A sender may ask for its receipt at any time, so neither section can drop a head. Heads count against the part of a node's allowance that is for outboxes or for inboxes.

**Fix.** A section that is short of room [closes its oldest streams](../closing.md).

**What was thought before.** Forgetting was tried and failed, and [no rule of that kind can be right](../streams.md). The hashes of long streams, which brought the limit up to 28 times nearer, [now give way](SR3.md).

A finished stream was measured at about 800 bytes in its outbox and 930 in its inbox, in sections of four, so the 1 KiB that it counts as is honest. Its name, head and acknowledgement alone take about 250, so no record could put the limit off more than four times,
and that by dropping the evidence with which repair convinces other members. It was not built. To fold a pair's streams into one record is a kind of forgetting, by the argument of [SR1](SR1.md).
Nor does a client go on in its old stream after asking a quorum: two copies of a directory that start together would then fork it, and a flood would reach the limit as before.

**Test.** `TestAFullSectionForgetsItsOldestStreams`, in `internal/lab/sim`. It replaces a test that wanted heads gone after a day, even with room.

**As it was listed.** A section with the default 8 GiB takes about 1.5 million streams in all, from honest senders or from a flood. It then refuses new streams, before acceptance and without losing mail, and so all mail from clients that start afterwards, until its operators give their nodes more disk.
