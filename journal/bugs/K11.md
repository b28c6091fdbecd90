# K11. A gateway that was restored from a backup sent a used idempotency key again

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** A key was posted, the gateway's state was put back to before that, and the key was posted again. The recipient read the message twice.

**Cause.** Only the gateway's journal knew which keys were used.

**Fix.** The gateway writes its keys ahead to the network, as encrypted mail of a second identity that follows from its secret and lies in its section. The client saves each message and holds it. The gateway then drains that log,
and lets the message go once its key has a receipt there. If the log has another message for the key, it withdraws this one, which no node has seen, and signs anew those behind it. Outcomes and deletions are logged too, and the log is written anew as it grows.
It is read before each batch, so that a snapshot of memory is covered like one of the disk. The nodes have not changed. It left [SR2](SR2.md).

**Test.** `TestLive/healthy/restored_gateway`, and in `TestApplications` "a restored gateway catches up", "a gateway with an old memory catches up" and "a gateway outgrows its mailbox".

**Cost.** Each batch of messages waits for a drain and a receipt within the gateway's own section, and so does a `DELETE`. After a start, answers about keys that are not pending wait for that drain, and so for a quorum.
A start opens one more stream, and the first takes about a second of CPU to find the address. A live key takes about 200 bytes of a mailbox, and up to three times that before the log is written anew. A section whose inboxes are crowded may hold up a new gateway.
The Go client has `Config.Hold`, `Sending.Release` and `Sending.Withdraw`.

**Tries that failed.** We gave each key a stream of its own, with a nonce derived from the key. But 300 messages took 14 s in place of 1.4 s, a key that was deleted and used again stayed pending, and each message left [a head for good](ST1.md).

**Attacked.** Keys that were deleted and used again, and a backup whose files differ in age, gave repeats and losses: [BI4](BI4.md) to [BI8](BI8.md). With those fixes, twelve random histories of posts, deletions, kills, outages and restores to earlier backups had no repeat, loss or reordering. Three strangers who flooded the log's mailbox neither slowed the gateway nor made it forget.
