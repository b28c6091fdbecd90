# PL2. A receipt that is forged with an expired key ends a stream that holds no mail

State: fixed. The rest of [EX3](EX3.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** One member of the sender's section reported a receipt, under the expired key of the recipient's section, for a message that no section had. After the handover the outbox took no copy of that message, so neither it nor any later one of the stream was delivered. None was called accepted.

**Cause.** The root marks the release as unconfirmed, but nothing takes it back.

**Fix.** No root keeps an expired receipt that a third or fewer witness, if no message is held behind it. The outbox goes back, and is in doubt, so a rival is left to the inbox ([the journal](../judge.md)).
If messages are held, the root must keep it. The sender's earlier messages then go to the inbox from its call ([`earlier.go`](../../internal/protocol/outbox/earlier.go)).

**Before that fix.** None that was tried is both safe and whole. What is left to try has two parts. An outbox would keep its sender's signature for the last message that it has released, and a release in doubt would count only with that, so that a forger could name only what the sender can send again. The outbox would then hold those messages again, as in the first try. That changes the rule of `scales.go` and its model, and every outbox's record.

**Tries that failed.** An unconfirmed outbox held again the messages that lead to its release, when their sender sent them once more. The message of this bug's test was then delivered, but not if the forger had named a hash that nobody has signed. Then the outbox went back to wherever the sender began. That cured both, but where the receipt was genuine the section certified a rival of a delivered message. To go back only once the recipient's section says that it lacks the mail was not built: by reading it does the same if old disks have made that section forget.

**Test.** `TestNothingIsAcceptedOnAReceiptInDoubt` and the two after it, in `internal/protocol/core`.

**Cost.** If the receipt was genuine, the sender's next message meets a gap and waits for the inbox's receipt, as in [LD21](LD21.md). The earlier messages at first had to come in one call, and fit an offer of 768 KiB, which was [LM4](LM4.md).
