# SD2. Mail is late through a merge and a split in a row, beside a hostile third

State: open.

**Found by.** The simulator, in seed 413452 at 8b3ee76.

**How it showed.** An accepted message had not arrived 30 s after the last fault. Meanwhile its section had asked to merge, yielded, been absorbed and split again. Nine seconds after the split, six of its 23 members were still catching up.

**Cause.** Each handover of the series is slowed by the silent members, and the mail waits through all of them. Why the last catching up took so long was not traced.

**Fix.** None has been tried.

**Test.** `TestMailIsInTimeThroughAMergeAndASplitUnderSiege` is expected to fail. It replays that seed, so any change to the protocol may hide the bug without mending it.

**Known issue.** If so many leave that sections must merge and split again just after an outage, and a third of their members are hostile, mail can take somewhat over 30 s from the healing. Nothing is lost. No fix has been tried.
