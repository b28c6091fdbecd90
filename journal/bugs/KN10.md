# KN10. A saved message that has never left is refused once its section has forgotten streams of its age

State: open.

**Found by.** A review of the costs that [ST1](ST1.md) and [SR1](SR1.md) admit.

**How it showed.** A section that was short of room forgot one stream, after 62 hours. It then refused another stream of the same hour, which it had never seen. Its sender is told that the message "may have arrived".

**Cause.** One horizon stands for all forgotten streams. Take a directory with a saved message, and a backup of it. In one history the original sends the message, the section forgets the stream, and the backup is restored. In the other, nothing is sent.
Sender and section then have the same state in both, so whatever delivers the message in the second delivers it twice in the first.

**Fix.** None has been built. These were worked through on paper.

| Idea | Why it fails |
|---|---|
| Note on disk that a message has left, and send one without that note in a new stream | A backup from before the note sends it twice. So does a snapshot of a running client. |
| Use a stream without a date for a message that is saved offline | Every message is saved before it leaves, and such streams [fill a section for good](RM2.md). |
| Keep a Bloom filter of the forgotten streams, and take a stream that it lacks | It is safe, and about ten bits for each stream would spare 99 late messages in 100. But members must agree on it through splits and merges, and a flood fills it. It moves the bound, and is the one idea left to build. |

For SR1's part, a restored file [no longer needs a recount](LO7.md) until its last part. A restored letter that is far behind still does.

**Test.** `TestAMessageThatNeverLeftIsTakenDaysLater`, in `internal/protocol/core`, is expected to fail.
