# RV4. An invented acknowledgement can stop a stream

State: open. The rest of [KN4](KN4.md).

**Found by.** The test of [KN4](KN4.md).

**How it showed.** A hostile member that has the secrets of a source's expired key reports an inbox at an invented position, which the recipient has acknowledged. The root takes it as unverified. The stream's accepted mail then stays at its source. By reading, the stream's unread mail is dropped too.
The recipient must sign that position, which its client does only when told to discard that sender's mail.

**Cause.** A root may drop unverified mail, but never goes back before an acknowledgement.

**Fix.** None has been built.

| Considered | Result |
|---|---|
| Sign receipts for all certified mail below the acknowledgement | An honest recipient that had discarded once would lose that stream's later mail, in silence. |
| Refuse a report whose release lacks the sender's header | Stores from before KN4's fix have no headers, and nor has a member that never held the message. Their honest reports would be refused after an outage. |
| Go on in a sequel | Readers take the section's acknowledgement for mail that they have had, and would skip it. |

What is left to try is a root that takes back an unverified release without a header, as it does an outbox's.

**Test.** `TestAnInventedAckGetsNoReceipt`, in `internal/protocol/core`, is expected to fail.

**Cost.** None.
