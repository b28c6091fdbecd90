# WX30. Mail that came back after a restore was read behind its sender's later mail, and was not marked as late

State: fixed.

**Found by.** An independent test of the message path.

**How it showed.** A restored section lacked a letter. Its sender's next went in a new stream, and was read first. The lost one then came with no mark.

**Cause.** A letter was late only if its rank was a clock's, and 30 s below the highest that had been read. A new stream that asks for its rank gets only a few above the last.

**Fix.** A member names a recent restore beside its mail, and not only at the end of it, so a reader that has just started knows too. A letter is late if its rank is from before then, and below its sender's highest, as after a refounding. That holds in Go and TypeScript.

**Test.** `TestMailThatReturnsAfterARestoreIsLate`, and its twin in `reader.test.ts`.

**Cost.** The time beside the mail is one member's word. A liar can have a letter marked that really is behind a higher rank, or leave the mark out.
