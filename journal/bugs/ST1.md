# ST1. The heads of finished streams stay on disk for good, and in the end no new stream is taken

State: open.

**How it showed.** It is the price of [RW1](RW1.md).

**Cause.** A sender may ask for its receipt at any time, so neither section can drop a head. Heads count against the part of a node's allowance that is for outboxes or for inboxes.

**Fix.** Forgetting was tried and failed, and [no rule of that kind can be right](../streams.md). A more compact record of finished streams would put the limit off, and has not been tried.

**Test.** `TestFinishedStreamsLeaveTheDisk`, in `internal/lab/sim`.

**Known issue.** A section with the default 8 GiB takes about 1.5 million streams in all, from honest senders or from a flood. It then refuses new streams, before acceptance and without losing mail, and so all mail from clients that start afterwards, until its operators give their nodes more disk.
