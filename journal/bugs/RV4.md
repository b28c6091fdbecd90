# RV4. An invented acknowledgement can stop a stream, if a client of your own discards unchecked heads

State: open. It is fixed in the Go and TypeScript clients, and not in the nodes. The rest of [KN4](KN4.md).

**Found by.** The test of [KN4](KN4.md).

**How it showed.** A hostile member that has the secrets of a source's expired key reports an inbox at an invented position, which the recipient has acknowledged. The root takes it as unverified. The stream's accepted mail then stays at its source. By reading, the stream's unread mail is dropped too.
The recipient must sign that position, which its client did when told to discard that sender's mail.

**Cause.** A root may drop unverified mail, but never goes back before an acknowledgement.

**Fix.** The clients sign no invented position. A listing can give the sender's header for each head, and a discard in Go or TypeScript acknowledges no head without it. A member that lists such a head does not count towards the discard's quorum.

Seven kinds of head were planted in the test's scenario. The two with false hashes stop the stream for good, and the clients now refuse those. Two heads that the sender has signed, but that were never accepted, only hold up the receipt of mail that the recipient has discarded, until the sender sends again.

A fix in the nodes was built first, and dropped. A member took an inbox that holds nothing, on expired evidence, only with the sender's header for its release. Repair carried that header. The invented position was then refused, and the accepted mail delivered.
But [RV2](RV2.md) came back, which takes no attacker: `TestAStreamGoesOnThoughFewRememberTheMailThatWasRead` failed wherever all had been read. It did so even where the holders had headers, which was not traced.
Without headers it must, and stores from before KN4's fix have none. Nor has a member that never held the message. Its honest report has the same form as the liar's.

| Considered | Result |
|---|---|
| Sign receipts for all certified mail below the acknowledgement | An honest recipient that had discarded once would lose that stream's later mail, in silence. |
| Go on in a sequel | Readers take the section's acknowledgement for mail that they have had, and would skip it. |
| A root takes back an unverified release without a header | It cannot tell those two reports apart either, so read mail would be delivered again. |

Taking such a release back only on the word of the source would protect any client. It has not been built.

**Test.** `TestADiscardSignsNoInventedHead`, in `client`, and "a discard signs no invented head", in TypeScript. `TestAnInventedAckGetsNoReceipt`, in `internal/protocol/core`, plants the acknowledgement itself, and demands that the source keep its accepted mail. Its demand for a receipt is expected to fail.

**Cost.** A discard's listing has 144 more bytes for each stream, and the client checks one signature for each stream that it drops at each member.
