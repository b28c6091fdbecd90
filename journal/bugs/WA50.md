# WA50. A gateway passes a letter on after it has discarded it

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Over 256 letters waited. After a discard had its 204, a new event stream got the 257th.

**Cause.** The gateway looked whether a letter was gone before that waited for room, and not afterwards. It also asked only about the streams that it held, and not about those which its client had fetched. This is what [WA13](WA13.md) left.

**Fix.** The client tells the gateway all that it has discarded. The event stream's letters and the webhook's are checked as they enter.

**Test.** `TestALetterThatWaitsForRoomIsDiscardedToo`. The case on real processes passes.

**Cost.** A discard asks a quorum once more.
