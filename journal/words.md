# Older words

**Decision.** The manual uses the field's words, and [its glossary](../docs/glossary.md) keeps only those of the design. Users need five: identity, device, message, receipt and network.

**The problem.** Each fix had coined a word for its own mechanism, until the glossary had over 100 terms and a newcomer could not read a page without it. Some words had three meanings.

This journal, and some names in the code, still use the coined words. They are below, with the field's word in *italics*.

| Term | Meaning |
|---|---|
| Horizon | The date before which a section may have [closed](../docs/security.md#streams) and forgotten streams. Dates are in **epochs**, which are hours by default. |
| Rank | A message's time by its sender's clock, which is kept above the ranks of that sender's earlier clients. Readers [merge a sender's streams in that order](../docs/api.md#order). |
| Receipt file, dossier | A receipt with all that a stranger needs to check it offline. |
| Stamp, restamp, a stamp's seal | The anchors' **cosignatures** of a receipt file with the time; their successors' of that stamp; and its *inclusion proof* in a log whose head a revision lists. |
| Hearsay | What a member has copied, to catch up, on evidence whose key had expired, or mail that a root has on such evidence from too few. It keeps that, but does not sign for it, except for a position that the recipient has acknowledged. |
| Doubt, provisional | An outbox is [in doubt](../docs/peer-protocol.md#an-outbox-in-doubt) if it may have forgotten a receipt, or hold a forged one. Its certificates are then provisional: they leave it to the inbox which message has a number. |
| Stranded | Accepted mail in a section whose last key has expired. [A neighbour certifies it.](../docs/peer-protocol.md#stranded-mail) |
| Pass | A client's signed credential for reading, or asking about its mail, at one node. |
| Recount | The hashes from one of a stream's numbers to its receipt, by which [an old copy of a sender](../docs/api.md#old-copies) learns what was delivered there. |
| Rule | A recipient's standing order to block or allow a sender. |
| Room, crowded | [A sender's *quota*](../docs/api.md#room) in a mailbox. A section whose disk is so full that it takes mail only from known senders is crowded. |
| Witnesses | More than a third of the members, and so at least one that is honest: *f + 1*. |
| Unsure | Said of a node that has started and [not yet caught up](../docs/peer-protocol.md#old-and-empty-disks), since its disk may be old. |
| Throttle, level | Before the seal, members take little new mail, until they are level: they hold nearly the same. |
| Pledge | A link by which a section asks to merge, or accepts that. The one then **yields** its state, and the other **absorbs** it. |
| Move | A node's signed word that it is no longer where its census lists it. |
| Tally | A recipient's count of the messages in the inboxes that its section has forgotten. |
| Refounding | The link by which the anchors, under such an order, cut an expired key's roster down to its survivors. It makes an **interim key**, which is never live. |
| Proof, base | The links and vouches that lead a verifier to a key. A base is a key that a proof gives without its chain. |
| Slot, dial-back | One of the four tickets that an IPv4 address may hold, and the anchors' calls that it must answer to get one. |
| Seed, knock | Any node that a newcomer is told to start from, a *bootstrap node*; and a newcomer's request to join. |
| Relay, detour | A node that passes a packet on towards an address, and its *rerouting* of one whose next hop has failed. |
| Parcel | One attempt to get an outbox's messages into the inbox. |
| Crew, helper, lane | The members among which a hot section shares its parcels, one of those, and the number by which a source picks one: a *flow label*. |
| Greeting | The destination's direct answer to a parcel, which asks for its certificate. |
| Offer | A parcel without the messages, sent straight to a member of the destination: the *retransmission*. |
| Errand | One node's part in getting an outbox its receipt: its *retransmission state*. |
| Turn | One pass of a node's event loop. Also a member's time slot for making offers. |
| Release | The notice to a section's members that they may drop some messages. |
| Lagging, loaded | A node whose own work has lately had to wait is lagging. It is loaded then, or while its section says that it is busy. |
| Budget, probe | A *retry budget*, and a retry that it allows by the clock alone. |
| Unhurried | Said of a message that waits to *piggyback* on another. |
| Entrance | Where a coordinator makes new mail wait: *admission control*, which gives clients *backpressure*. Its **window**, **circuit breaker** and **credit** are in [flow control](../docs/peer-protocol.md#5-flow-control). |
| Lag, calm, busy | How long work waits for a CPU: the *queueing delay*. Up to 5 ms is calm, and beyond 60 ms busy. A section gives its clients a [signed word](../docs/protocol.md#busy) that it is busy. The **timeout**, written *T*, is 1 s, and grows with the lag. |
| Mute, barred | A peer that a node *suspects*, since it has not confirmed a packet; and a leader that it no longer follows, since it has had to do its work, or over a third have. |
| Allowance | Each member's *quota* of outboxes that await their receipts. |
| Junk | Mail or requests that are sent only to use up room or time. |
| Repair | Copying what differs between two members' Merkle trees: *anti-entropy*. |
| Workload | A file that describes a run's network, load and faults, for [the lab](../docs/lab.md). |
| Campaign | Many runs of the simulator, each drawn from a seed. |
| Mutant | A bug that is planted to show that a test catches it. |
| Stand-in | 50,000 nodes on 1,000 machines, which stand in for the target of 200,000. |
