# RV4. An invented acknowledgement can stop a stream

State: open. The rest of [KN4](KN4.md).

**Found by.** The test of [KN4](KN4.md).

**How it showed.** A hostile member that has the secrets of a source's expired key reports an inbox at an invented position, which the recipient has acknowledged. The root takes it as unverified. The stream's accepted mail then stays at its source. By reading, the stream's unread mail is dropped too.
The recipient must sign that position, which its client does only when told to discard that sender's mail.

**Cause.** A root may drop unverified mail, but never goes back before an acknowledgement.

**Fix.** One was built, and dropped. A member took an inbox that holds nothing, on expired evidence, only with the sender's header for its release. Repair carried that header. The invented position was then refused, and the accepted mail delivered.
But [RV2](RV2.md) came back, which takes no attacker: `TestAStreamGoesOnThoughFewRememberTheMailThatWasRead` failed wherever all had been read. It did so even where the holders had headers, which was not traced.
Without headers it must, and stores from before KN4's fix have none. Nor has a member that never held the message. Its honest report has the same form as the liar's.

| Considered | Result |
|---|---|
| Sign receipts for all certified mail below the acknowledgement | An honest recipient that had discarded once would lose that stream's later mail, in silence. |
| Go on in a sequel | Readers take the section's acknowledgement for mail that they have had, and would skip it. |
| A root takes back an unverified release without a header | It cannot tell those two reports apart either, so read mail would be delivered again. |

What is left to try is to take such a release back only on the word of the source, that the stream has never come so far.
Or the clients could sign no invented position: a listing for a discard would give the sender's header for each head. Neither has been built.

**Test.** `TestAnInventedAckGetsNoReceipt`, in `internal/protocol/core`, is expected to fail.

**Cost.** None.
