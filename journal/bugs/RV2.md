# RV2. After a revival with a minority of old disks, a stream whose mail was read stops for good

State: fixed. The rest of [LD21](LD21.md), and older than its fix.

**Found by.** A tester who was attacking LD21's fix, on real processes: in four runs of four with one section of nine to 24, and in two of two with two sections.

**How it showed.** Mail was delivered, read and acknowledged. All nodes were then down for longer than a key lives, and a minority came back with old disks. After the revival each sender's next message was refused for a gap, also after later keys and restarts. Nothing was lost.

**Cause.** The outbox had gone back, and most of the inboxes had the later mail only as hearsay, for which nobody signs. Hearsay waits for its source, which had forgotten it. Nobody could hand it back, since the acknowledgement had deleted the bodies. So each end waited for the other.

**Fix.** A member signs for the very position that the recipient has acknowledged, even in hearsay (`Vouched` in [`hearsay.go`](../../internal/protocol/stream/hearsay.go)). It checks the recipient's signature again, which no expired key can forge, and an honest reader acknowledges nothing that was not attested under a live key.
That receipt answers a source that meets a gap, or that certifies a number which has been acknowledged. It moves the outbox on to there, and unread mail beyond is handed back as before ([DB6](DB6.md)).
The box stays hearsay until its source confirms it, and the rules for reports and closing states are unchanged.

**Test.** `TestAStreamGoesOnThoughFewRememberTheMailThatWasRead`, `TestARivalOfReadMailThatFewRememberIsNotAccepted` and `TestOfHearsayAMemberSignsOnlyForWhatWasAcknowledged`, in `internal/protocol/core`. All three failed without the fix. With it the tester's runs on real processes passed, once each: one section of ten, one of 24, and two of twelve.

**Cost.** If only a part was read, the next message is still refused for a gap until the rest has been handed back, which takes a minute or two.
By reading, a recipient that acknowledges what it never had, and has the help of someone with a seat in its section and the secrets of the source's expired key, can now get a receipt for that position. The source then drops what it holds of that stream to that recipient. Those two could already stop the stream for good, with that mail undelivered. The receipt proves no message that the sender has not signed, but a sender that helps them too can have one for a message that its section never certified.

**Tries that failed.** None. To demand the sender's signature for the position as well would keep an honest sender's mail from such a recipient's word, but the question that a source asks has no room for one.

**Attacked.** A tester attacked it on real processes, with partly read streams and two devices. All mail came once and in order, though unread mail could not be read for 25 to 90 s after the revival, as before the fix.
