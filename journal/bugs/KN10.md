# KN10. A saved message can end as "may have arrived" if it first leaves days late, or its copy is far behind

State: open. [A later attempt](../impossible.md#a-section-cannot-remember-everything) found no cure either. It is fixed for a stream that has had no receipt.

**Found by.** A review of the costs that [ST1](ST1.md) and [SR1](SR1.md) admit.

**How it showed.** A section that was short of room forgot one stream, after 62 hours. It then refused another stream of the same hour, which it had never seen. Its sender was told that the message "may have arrived".

**Cause.** One horizon stood for all forgotten streams. Take a directory with a saved message, and a backup of it. In one history the original sends the message, the section forgets the stream, and the backup is restored. In the other, nothing is sent.
Sender and section then had the same state in both, so whatever delivered the message in the second delivered it twice in the first.

**Fix.** A closed outbox leaves [a fingerprint of four bytes](../closing.md#fingerprints) in the section's state for 60 days. A stream that has none is taken.
The section may have forgotten higher ranks of that sender's, so both clients now rank a message anew if its unchecked rank is over 36 hours old.

**A bug of that fix, and its cure.** Closing went by the date in a stream's name, so a late stream was closed again at once. In an independent test on real processes, 8 of 8 senders could not fetch their receipts some hours later, and 44 of 300 messages never left.
A box now ages by its highest rank, if that is later than its stream was writable (`Closure.Date`). Ranks are signed times that members already share, so no format changes. A section's shortage counts boxes by the same date, or late streams would hide it. A rank that is over 59 epochs ahead of the clock is ignored.
On four real nodes with 1 MiB, four senders sent a letter 64 epochs late, and asked for its receipt 13 epochs later. All four were refused before, and none is now. The first fix stays, since without it no such letter arrives.
The stream is kept for 48 epochs from that rank, which lies up to an hour before the sending. By reading, a running client whose rank was checked before it was cut off for days keeps the old rank, and its stream gains no time.

**What is left.** Nothing that was accepted is known to be lost or repeated in these cases, and the sender is told.

| Case | Test of the refusal |
|---|---|
| An earlier message of the stream had its receipt, so the section has closed the stream, after 48 to 62 hours. A fingerprint holds no number. The horizon refused this message before the fix too. An independent test of the fix showed this on real processes, for 8 of 8 senders. | `TestTheRestOfAStreamIsTakenDaysLater/BegunInTime` |
| The stream is over 62 days old, and the section has closed a younger one. | `TestTheListOfClosedStreams/Expired` |
| The section has closed 1,024 streams of that day from the sender, or from those that share its page. In a full section of 8 GiB a page is for a thousandth of the addresses. | `TestTheListOfClosedStreams/FullPage` |
| A restored copy's letter has been followed by over 256 messages in its stream ([SR1](SR1.md)). | `TestACopyThatIsFarBehindIsToldThatNoMemberCanTell` |

Some bound is forced. Let a sender save n messages in n streams, and send each or not by a coin. A backup that then offers all n reads the coins back, so the section must keep n bits for good.

**Ideas that fail.**

| Idea | Why |
|---|---|
| Note on disk that a message has left, and send one without that note in a new stream | A backup from before the note sends it twice. So does a snapshot of a running client. |
| Put the head in the fingerprint, and reopen a stream whose next message follows it | Not built. An inbox is forgotten on the word that its stream is never certified again, so closing would need a new design. |
| Use a stream without a date for a message that is saved offline | Every message is saved before it leaves, and such streams [fill a section for good](RM2.md). |

**Not yet tried,** though it may cure the usual case. Put the head in a wider fingerprint, so that a match proves that the next message never arrived, and send that in a stream derived from the old one.

**Test.** `TestAMessageThatNeverLeftIsTakenDaysLater`, `TestJustTheClosedStreamsStayClosed` through random splits and merges, `TestANoteThatNeverLeftArrivesAfterAMerge`, `TestAMessageThatLeavesDaysLateIsRankedAnew`, `TestTheRestOfAStreamIsTakenDaysLater`, `TestALateStreamIsClosedInTheEnd`, `TestStreamsThatWereWrittenLateDoNotHideAShortage` and `order.test.ts`.

**Cost.** By calculation, 90 MB on each disk at the target's 15,000 streams an hour, outside `disk`. A section that has closed nothing pays nothing. A message that leaves over 36 hours late asks one or two more questions, and its stream takes room for two days more.
