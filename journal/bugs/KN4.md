# KN4. An invented acknowledgement got a receipt, and the source dropped accepted mail

State: fixed.

**Found by.** A reading of [RV2](RV2.md)'s fix, and then a test.

**How it showed.** After an outage one member reported an inbox at message 100, with a certificate under the source's expired key and the recipient's acknowledgement. Its section signed a receipt for that position, and the source dropped the accepted third message.

**Cause.** Members signed for an unverified position on the recipient's word alone. That word shows nothing: a recipient that discards mail signs whatever head a member has listed.

**Fix.** They also demand the sender's signature on that message or the next (`SignedRelease`). An inbox keeps the header of its last released message for this, and a source that has forgotten a receipt shows the next one's. The source now keeps the mail, but [it is still not delivered](RV4.md).

**Test.** `TestAnInventedAckGetsNoReceipt`, in `internal/protocol/core`.

**Cost.** About 150 bytes for each inbox. If no member that has such a header is left, a stream that its source has forgotten waits for its sender's next message.
