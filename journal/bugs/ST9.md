# ST9. A section that has forgotten a reader's old mail tells it of too little missed mail

State: open.

**Found by.** The developer who had sections [close streams](../closing.md).

**How it showed.** A reader has had letters whose inboxes are then forgotten. A copy of it takes one more letter. The reader's count of missed mail is 0.

**Cause.** Members count the acknowledged letters of the heads that they hold, and the reader takes off all that it has ever had.

**Known issue.** Once a section has forgotten inboxes, a reader's count of missed mail is short by the letters in those. Gaps within a stream are still told, and nothing is lost. A gateway's own key log is never forgotten, but a stranger's letters to it are, and can then hide from one copy of the gateway that another has cleaned the log during its reading.

**Test.** `TestMissedMailIsCountedInASectionThatForgets`, which is expected to fail.

**What would do.** A count for each recipient would grow for ever. Instead a word could name the horizon and count only the streams since, and the reader keep what it has skipped by stream, not by sender.
