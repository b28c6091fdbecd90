# RV1. A section that has forgotten a stream's last receipts can accept a rival of a delivered message

State: fixed. The rest of [LD21](LD21.md), and older than its fix.

**Found by.** The developer who was fixing [LD20](LD20.md) and LD21, by reading and then in a test of the core.

**How it showed.** A revived section had gone back from a stream's fifth message to its second. An old copy of the sender signed another third. That was called accepted, and was never delivered. If the recipient had acknowledged the true one, the rival got a receipt.

**Cause.** Nothing in the root says that the outbox has gone back. An inbox gave no answer to a rival, so its receipt was late and the source promised it. And an inbox takes any certified position below its acknowledgement to be on its chain.

**Fix.** An outbox that may have forgotten a receipt is in doubt, and leaves its numbers to the inbox: see [the journal](../judge.md). [RV3](RV3.md) is what is left.

**Before that fix.** In part. An inbox now answers a certificate that it cannot find on its chain with the receipt for its head (`receiptable` in [`forgotten.go`](../../internal/protocol/inbox/forgotten.go)). That takes the rival out of the outbox before it is promised, and the true stream goes on. It does not help while the destination is out of reach. By reading, a hostile member there could still gather a receipt for a rival of acknowledged mail, or have a longer rival replace unread mail at a handover, and a destination that has the true mail only as hearsay may drop it for the rival.

What is left to try is to mark such an outbox as unconfirmed until the destination has signed for its head. That was not built. The reports of a quorum need not show the later receipt at all, an outbox that has gone back to nothing has no record to mark, and a receipt does not say that it is for the head.

Since [RV2](RV2.md), an inbox that has acknowledged mail only as hearsay answers a rival of it too, with the receipt for the acknowledgement. Such a rival used to be accepted even with the destination in reach.

**Tries that failed.** The leader marked an outbox as unconfirmed if any report had a later release, and no member took the mark off on its own word. The rival was still accepted, with one, two or three of nine remembering. The outbox offered its first two messages again, and their receipt took the mark off, though it was not for the head.

Then an inbox answered every certificate behind its head with the receipt for the head. That brought the test's outbox forward as soon as both sections were revived, and the rival was refused. But it does nothing for an outbox that holds no mail to offer, or if the destination has been out of reach since the revival. And by reading, a head that few members hold under an expired key would then keep earlier mail from its receipt. So it was not kept. To answer with the head that the root has witnessed might avoid that, and was not built.

**Test.** `TestARivalOfAForgottenMessageIsNeitherAcceptedNorDelivered` and those of `judge_test.go`, in `internal/protocol/core`, and `TestTheDestinationJudges` in `model`.

**Cost.** After a revival, a stream of which some member has missed the last receipt is not told "accepted" before its next one. A hostile member can bring that about for any stream at a handover, as only a hostile leader could before. A parcel that comes again after its mail was acknowledged gets the receipt for the inbox's head.
