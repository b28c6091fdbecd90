# BK1. A hostile third can take a stream back to before its receipts, by turning it into hearsay

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Two members of four held the fifth message of a stream, and one had its receipt and the sixth. After an outage the hostile leader posed as a second witness to that receipt, and the two took it as they caught up. They then voted for a state that had only the stream's first message. Its sender could never have gone on, and the section would have certified the delivered numbers again. No expired key's secrets were needed.

**Cause.** The fixes of [HN2](HN2.md) and [BG2](BG2.md). An outbox that is hearsay and has no certificate is owed to nobody. That went for all of it, also for what the member had signed for before.

**Fix.** A member that holds the messages up to such a receipt never takes it as hearsay without a certificate. It takes the messages after it without the receipt, as it already did when there were no witnesses. So those who signed for a stream's last certified message always report it as their own.

**Test.** `TestALeaderCannotTakeAStreamBackByTurningItIntoHearsay`, in `internal/protocol/core`.

**Cost.** Such a member holds a few delivered messages until the next root.
