# LX2. Emptying a full dead list destroys the file that was waiting to get in

State: fixed.

**Found by.** An independent test of the work queue.

**How it showed.** A file died, and the list filled while its copy was on its way. After `dead --empty` the job was neither listed nor in the mailbox, in Go and TypeScript.

**Cause.** The emptying dropped the copy's first parts. The rest got its receipt, which ended the job, and readers hide an incomplete copy.

**Fix.** After a file's receipt the queue asks a quorum whether its first part has left the list. If so, it drops the rest, whose room may be needed, and sends the copy again. An emptying that spared partial files was not chosen: it would download the list, and could never free the parts of a queue that has lost its state.

**Test.** `TestEmptyingADeadListSparesTheFileThatWaitsForRoom`, and TypeScript's "a file that an emptying has cut is buried again".

**Cost.** One question for each dead file. A file that is retried or removed between its receipt and that question is listed again.
