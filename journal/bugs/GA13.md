# GA13. A repeat that waited for the log was sent again if its key was deleted meanwhile

State: fixed. It was left by [GA7](GA7.md).

**Found by.** A tester who was attacking that fix, on real processes, five times in five.

**How it showed.** In a short outage a repeat of a delivered key waited, and 3 s later so did a DELETE. When the link came back both succeeded, and the message arrived twice.

**Cause.** The two were settled together. The post then found no record, and took its stamp only after the deletion's.

**Fix.** A post takes a stamp as it comes. If it met its own message, and the key's deletion is later than that stamp, it gets 410 and sends nothing.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestALatePostOfADeletedKeyIsNotSentAndLosesNoLaterOne` demand the outcome.

**Cost.** If another copy made the deletion, the two clocks decide, as in [GA1](GA1.md).
