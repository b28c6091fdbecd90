# BC1. Old disks lose mail that has a receipt if their section's key has expired

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Five members of seven signed a receipt, and the network stopped for seven hours. Three of the five came back with old disks. They caught up, and with the two that had never had the mail they closed the key without it. After the checkpoint no node held it. The same befell accepted mail behind a receipt that had expired. It took no attacker.

**Cause.** Under an expired key, a member that was catching up passed over every record that needs evidence, since the next root would bring it. But that root is made from the reports of such members.

**Fix.** It copies inboxes and its section's own certificates as it does under a live key. Mail behind an expired receipt it takes without the receipt, if it holds the messages before. Otherwise it believes the receipt if over a third of the members show it, or if it erases nothing in the trees of enough members ([`disputes.go`](../../internal/protocol/repair/disputes.go)). One that knows that it has forgotten needs all the others' trees for that, and is not level until then. Any other needs those that it catches up with, and a certificate that shows the mail to be accepted. [BC4](BC4.md) was what was left.

**Test.** `TestOldDisksLoseNoMailUnderAnExpiredKey`, `TestAMemberBelievesNoExpiredReceiptThatErasesAFellowsMail` and `TestOneMemberCannotStopARevivalWithExpiredReceipts`, in `internal/protocol/core`.

**Cost.** A member that catches up under an expired key can be given the false mail of [HN2](HN2.md), as it could be under a live one. If too few have the receipt, and another member holds older mail of that stream with a gap between, a member that has forgotten waits, and `status` names those whose trees it cannot take. If many have forgotten, one member with an expired key can give them receipts that stop the revival ([BG2](BG2.md)).

**Tries that failed.** Without the demand for a certificate, one member could stop any revival so.

**Attacked.** False receipts for one old disk of seven do not stop a revival, but for three they do ([BG2](BG2.md)). A full outbox behind a genuine receipt stopped one too ([BG1](BG1.md)). Neither loses mail. A member that was to be copied again could be left out of the survey, and what it had shown still kept the others' mail from being taken; that went with [BC4](BC4.md). What is taken on expired evidence is now [hearsay](HN2.md).
