# PR6. Mail that was acknowledged and flushed came again

State: fixed. OR4.

**Found by.** The review of 273faac.

**How it showed.** A reader with no directory drained, acknowledged, flushed and was opened again, and was given 1 2 3 1 2 3 4 5.

**Cause.** One member took an acknowledgement, before any sync, and told the others later. A reader yielded whatever any member served.

**Fix.** `Flush` waits until a quorum has the acknowledgements on disk, and each reading asks a quorum about a stream before it yields from it.

**Test.** `TestMailThatWasAcknowledgedAndFlushedIsNotReadAgain` in `internal/livetest/record`; `TestAMinorityCannotBringBackAcknowledgedMail`, `TestAHostileThirdCannotHideMailAsAcknowledged` and `TestAFlushWaitsForAQuorum` in `client`; `TestAnAcknowledgementIsConfirmedOnlyAfterASync` in `internal/protocol/core`; `order.test.ts`.

**Cost.** A call to each member for a flush, and for each batch of streams that a reading meets. Without a quorum `Receive` waits. A drain waits 30 s, and then yields what is left with `Unchecked` set, as does a reader that would salvage.
One of several devices still needs its directory, since a new member lacks its acknowledgements.

**Attacked.** A flush after a restart confirmed nothing: see [BE2](BE2.md). Reading found no way for a third to raise or lower the number that a reader recalls, or for an acknowledgement to cover a letter that was not yielded.
