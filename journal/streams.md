# Streams

## No section forgets a stream

**Decision.** Both sections keep a stream's head for good. Streams have no closing time.

A head is what tells a repeat from a new message, and what lets the destination sign a fresh receipt once the first one's key has retired. It costs a node 5 to 58 GB a year at the target's rate (calculated),
so for a while we closed streams after half an hour, and forgot them once their senders had said that they knew the outcome, or after a week. That kept disks flat over 90 simulated days. But a sender that
came back after an hour had only its own section's word for a delivery, and after a week it was told that nobody knew, and gave up what it had saved. We took it out again.

| Mend | Why it fails |
|---|---|
| Forget only on the sender's word, and never by age | A copy of the sender from before that word still asks, and so does a second client of the same identity. |
| Have that word cover one client's streams only | The word must then be kept for good, or an absent stream could not be told from one that was never accepted. That is a head by another name. |
| Keep the last receipt in place of the inbox | It proves nothing once its key has expired. |
| Forget by date at the destination | It duplicates or drops mail after a partition, as a model showed. |

Any rule that forgets has a sender that returns later still. So bounded disks and receipts however late cannot both be had, and we keep the receipts. [ST1](bugs/ST1.md) has the price.
