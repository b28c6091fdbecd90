# KN1. Accepted mail behind a gap was given up

State: fixed.

**Found by.** A reading of [RB2](RB2.md)'s fix.

**How it showed.** A recipient's section went back to before a message that had a receipt. The stream's next message was accepted, and its source dropped it after 90 s or a day.

**Cause.** An inbox takes nothing after a gap, and giving the stream up was the only way on.

**Fix.** The section records the rest of the stream in a sequel, and gives receipts that name the gap. The reader is told of the gap, and gets the lost mail once, marked as late, if it returns. See [the journal](../gaps.md), which also says what is left.

**Test.** `TestMailBehindALostLetterArrivesWithoutItsSender`, `TestLostMailComesBackAfterItsStreamHasGoneOn`, `TestASequelOutlastsAFurtherLoss` and `TestLiarsOpenNoSequel`, in `internal/protocol/core`. `TestAReaderIsToldOfAGapAndOfLateMail` and `TestMailThatReturnsBeforeItsReaderIsInOrder`, in `client`, and their likes in `reader.test.ts`.

**Cost.** A stream that has had a gap takes three rounds at its destination for each parcel, and its sequel is never forgotten. A stream's name takes 40 more bytes of memory.
