# DB6. Mail whose source has forgotten it is never delivered, though a node holds it

State: fixed. It was a part of [PL1](PL1.md) and of [BK7](BK7.md).

**Found by.** The developer who fixed [EX3](EX3.md), by reading.

**How it showed.** Both sections came back from old disks after their keys had expired, but for one member of the recipient's. Its mail stayed hearsay, or on its own disk, for good. No drain of the mailbox ended, and the sender's next message followed a gap.

**Cause.** Only the source could confirm such mail, and only by its hash.

**Fix.** The messages still have their sender's signatures. A node that has witnessed them sets them aside, also while its section has them as hearsay, and asks the source. If over a third of that hold an earlier position of the chain, the node hands back what follows ([`resend.go`](../../internal/protocol/outbox/resend.go)), and it is certified and delivered anew. Whoever has signed messages could always send them, so a forger gains nothing. A section no longer tells a former member that it has its mail while that is only hearsay.

**Test.** `TestMailThatItsSourceHasForgottenIsHandedBack`, `TestMailThatIsHandedBackIsCheckedAndRationed` and `TestGenuineMailOutlastsItsQuarantine`, in `internal/protocol/core`.

**Cost.** A new message, `Resend`, and a flag in `Disowned`. A stream comes back at 64 messages or 128 KiB a minute. A node asks all the source's members once a minute about each inbox that it has set aside, up to 64 of them, and for good if the source can never take it. It cannot if the recipient has acknowledged some of what the source has forgotten, since those messages are gone. A node that has left hands nothing back until it is started again.

**Attacked.** The first version lost the only witness if that was evicted while the source could not be asked, since its section said that it had the mail. Drawn faults showed that in two seeds of 150.
