# SD2. Mail is late through a merge and a split in a row, beside a hostile third

State: open.

**Found by.** The simulator, in seed 413452 at 8b3ee76.

**How it showed.** An accepted message had not arrived 30 s after the last fault. Meanwhile its section had asked to merge, yielded, been absorbed and split again. Nine seconds after the split, six of its 23 members were still catching up.

**Cause.** Each handover of the series is slowed by the silent members, and the mail waits through all of them. Why the last catching up took so long was not traced.

**Fix.** None has been tried.

**Test.** `make campaign` can meet it, rarely. No test shows it at present, though nothing has mended it. The seed fails at aae01a19 and at bef4af26, and changes to the clients then made it draw another run, so `TestMailIsInTimeThroughAMergeAndASplitUnderSiege` is now an ordinary check of that seed. A script was tried: sections of 20 and 28 under the same siege, a partition, two leavers and one or four joiners. In 24 seeds its longest wait was 9.5 s, so the seed's other faults matter.

**Known issue.** If so many leave that sections must merge and split again just after an outage, and a third of their members are hostile, mail can take somewhat over 30 s from the healing. Nothing is lost. No fix has been tried.
