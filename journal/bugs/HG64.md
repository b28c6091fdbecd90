# HG64. First readers that race in a section without room can all be refused

State: open.

**Found by.** Reading, in the search for the cause of [HG62](HG62.md).

**How it showed.** Against simulated members, half of which had granted the mailbox to a rival, a first reader was told that it is not listed, though nobody was.

**Cause.** A reader whose rule has no receipt after ten seconds asks for [a grant](../device-cursors.md#first-readers-in-a-full-section). Readers that ask at once can divide the members. None can tell that from a rival's quorum.
No mail is lost. The grants lapse after a minute, and a reader that is started again then reads. By reading, a refused reader's rule may still be recorded later, and mail is then kept for it until it is removed.

**Fix.** None. In one attempt a refused reader waited 30 s more for its rule, withdrew that, and tried again. But a reading does not wait so long for its place, so a second reader was given mail before its refusal, and `TestChangesOfTheDevices/FirstReadersWithoutRoom` failed.
Members would have to say whom they have granted the mailbox to.

**Test.** `TestAFirstReaderOutlastsARivalThatHasStopped/DividedGrants` is expected to fail.
