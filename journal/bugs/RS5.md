# RS5. The sender of a closed stream was told that it was a copy

State: fixed.

**Found by.** A section that was filled on real processes.

**How it showed.** `send --resume` said that the message may have arrived, which was true. It added that the number had been used for other content, and that the original directory had sent more.

**Cause.** Members sign one refusal for both.

**Fix.** The Go client goes by the stream's age, and ends the message with `mail.ErrClosed`. The TypeScript client names both causes.

**Test.** `TestAFullSectionForgetsItsOldestStreams` and `TestAClosedStreamStaysClosed`.

**Cost.** None.
