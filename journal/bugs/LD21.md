# LD21. After such a revival, a stream can be refused for a gap although all its earlier messages have receipts

State: fixed. It has the same root as LD20, and [RV1](RV1.md) is what is left. Mail that had been read needed [RV2](RV2.md)'s fix too.

**Found by.** A tester who was attacking SY2 and SY3, on real processes: in two of three revived runs with sections of the default size.

**How it showed.** The faults were those of [LD20](LD20.md), and the section was revived. Messages 1 to 9 of a stream had receipts, and message 10 was still refused as `GAP` after 45 s and four keys. The sender was the outside checker's, and the shipped clients were not tried.

**Cause.** If so few remember the receipt that a quorum of the reports is satisfied without it, the closing state takes the outbox back to where the old disks have it. Nothing brings it forward again, and the sender has dropped the messages between.

**Fix.** A member at which a send has waited behind a gap for a quarter of a timeout asks the recipient's section, with a `Recertify`. If that has witnessed the stream so far, it signs a new receipt for its head ([`forgotten.go`](../../internal/protocol/inbox/forgotten.go)). The receipt is checked like any other, so it needs a live key, and it moves every member's outbox on. The clients need no change.

**Test.** `TestAStreamGoesOnThoughItsSectionHasAllButForgottenAReceipt`, in `internal/protocol/core`, and the other tests of [LD20](LD20.md). On real processes, with only LD20's fix, the Go client's streams were refused for a gap in four runs of four. With both, all went on in six of six.

**Cost.** Two messages have a second use. A gap costs a packet from each member that meets it, at most one in a timeout for each stream, and a round at the destination if that has the mail. The send is still refused as `GAP` if the answer takes over a quarter of a timeout, and is taken when it comes again.
