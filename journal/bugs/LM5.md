# LM5. The count of mail missed from one sender can be too low once streams are forgotten

State: open. It was left by [ST9](ST9.md).

**Found by.** The developer who had sections [close streams](../closing.md#what-it-costs), by reading.

**How it showed.** Members count a sender's acknowledged messages in the inboxes that they hold. The reader takes off all that it has ever had from that sender. So forgotten mail is not counted, and what the reader had of it hides as much new missed mail.

**Cause.** A tally for each sender would grow without bound.

**Fix.** [None is exact in bounded room](../impossible.md#a-section-cannot-remember-everything). The hiding could be narrowed, but only by a count that is sometimes too high.
A letter's `Missed` says "at least". The total over all senders stays exact for an identity that has listed a device, and `recv --drain` and the gateway report that.

**Not yet tried,** though it may cure the usual case. Count by stream, and drop closed streams on both sides.

**Test.** `TestMissedMailIsCountedInASectionThatForgets`, in `internal/lab/sim`, demands the exact total after inboxes are forgotten.
