# PA1. One member stops its section for good, by making the others' reports unreadable

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Ten minutes and a restart after one frame, a section of 25 was still sealed and took no mail.

**Cause.** `Accepted` stored every forwarded send that a certificate covered, and an outbox had no limit of its own. Its record then held more than `MaxRun` messages, which encodes but does not decode.

**Fix.** An outbox refuses a message beyond `MaxRun`, and `Accepted` stores only what the node's own clients have sent.

**Test.** `TestOneMemberCannotMakeTheOthersReportsUnreadable` and `TestAnOutboxHoldsNoMoreThanItsRecordCan`.

**Cost.** None.

**Attacked.** The random attacker played 80 seeds in place of 12, and found nothing.
