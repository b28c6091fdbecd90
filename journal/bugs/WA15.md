# WA15. A listed device's total of missed mail fell

State: fixed.

**Found by.** An independent test of the core, on real processes.

**How it showed.** `Missed` said 2, and then 0: with letters of 270 streams in hand, or after `AddDevice`.

**Cause.** The reader asked about only 256 of the streams in which it was ahead of the members. And an edit of the list voided what members had counted for the device.

**Fix.** Both clients ask about all those streams, in several questions, and sum each member's answers. Members count by [cursors](WA6.md). A client never gives a lower total than it has given.

**Test.** `TestUnacknowledgedStreamsHideNoMissedMail`, `TestAChangeOfTheListHidesNoMissedMail` and `flush.test.ts`.

**Cost.** A question for every 256 such streams. If acknowledgements keep arriving between those questions, a new loss may be counted only at a later call.
