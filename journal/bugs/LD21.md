# LD21. After such a revival, a stream can be refused for a gap although all its earlier messages have receipts

State: open. It has the same root as LD20.

**Found by.** A tester who was attacking SY2 and SY3, on real processes: in two of three revived runs with sections of the default size.

**How it showed.** The faults were those of [LD20](LD20.md), and the section was revived. Messages 1 to 9 of a stream had receipts, and message 10 was still refused as `GAP` after 45 s and four keys. The sender was the outside checker's, and the shipped clients were not tried.

**Cause.** If so few remember the receipt that a quorum of the reports is satisfied without it, the closing state takes the outbox back to where the old disks have it. Nothing brings it forward again, and the sender has dropped the messages between.

**Fix.** None has been tried. On a gap the outbox could ask the far section for its receipt, or the client could show its own, or move to a new stream.

**Test.** `TestAStreamGoesOnThoughItsSectionHasAllButForgottenAReceipt`, in `internal/core`, which is expected to fail.

**Known issue.** If such a section is revived all the same, it can have forgotten a stream's last receipts, and then refuses that stream's next message for good. No mail with a receipt is lost, and the sender is not told that the message was accepted. No fix has been tried.
