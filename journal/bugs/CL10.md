# CL10. A restored sender reported "delivered" for a message that never arrived

State: fixed. PR4, OR1.

**Found by.** The review of 273faac.

**How it showed.** From an old copy of its directory, `send` or the gateway sent the same text as the original had, and got the old receipt. Other text forked the stream, and could cost an accepted message.

**Cause.** The copy went on in a stream whose next numbers were used.

**Fix.** A client adds nothing to a stream that it restores. It finishes those, and opens new ones, which [are ordered after them](CL9.md).

**Test.** `TestApplications/a_restored_sender_does_not_claim…` in `internal/livetest`, `TestASenderWithAnOldDiskIsToldTheTruth` in `internal/livetest/record`, `TestARestoredCopyMovesToAFreshStream` in `client`, and `order.test.ts`.

**Cost.** Each start leaves a stream for each recipient, [for good](ST1.md), and uses the host's ration of five new streams a second. A restored gateway no longer merges a repeated key by luck: see [K11](K11.md).

**Attacked.** The gateway could lose its place among several streams: see [BE3](BE3.md). A crash cannot do that, since the client syncs before each stream is sent. A rollback of memory is [BE4](BE4.md).
