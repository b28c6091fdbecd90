# WA13. A block or a discard dropped nothing that the gateway had fetched

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Workers were lent all 3,000 messages of a blocked sender. A webhook was still called with a discarded message a minute later.

**Cause.** The gateway looked for discarded letters only once it held 256 MiB.

**Fix.** It does so before it answers a block or a discard, for the event stream too, and ends the offers of those letters. For discards by other programs, it looks every 30 s at letters that keep failing.

**Test.** `TestApplications/a_gateway_drops_fetched_mail_that_is_discarded`, and `TestLettersThatWereDiscardedMakeRoomForOthers`, in `client`.

**Cost.** One more question to the section for each such call. For the rest, see [WY2](WY2.md) and [WY3](WY3.md).
