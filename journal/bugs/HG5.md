# HG5. Disks that mail has filled can stay full after it is read

State: fixed.

**Found by.** An independent test of disk faults, on real processes, in 5 of 8 runs.

**How it showed.** Files filled four disks of 200 MiB, under the default `disk` setting, and were all acknowledged. Some members still had no room 406 s later. A restart cured it.

**Cause.** There were three.

- `Store.Reclaim` waited in a manual compaction, which Pebble starts only if no automatic one is due. The automatic one found no room and was picked again, and later deletions never reached Pebble.
- The sweep spared the last tree that a peer was told of, until the next peer asked. The tables of stuck members showed that: 25 s after the mail was read, they held all of it and no deletion of it.
- Only a compaction freed room, and that needs room for all the live mail that it rewrites.

**Fix.** Deletions are written out whether or not a compaction waits. A full disk's sweep does not spare that tree. A table of the last level whose range has no live key is excised, which needs no room.
The check and the excision are the last step of a spill, so nothing else writes to the tables between them, and no key changes its value.

**Tries that failed.** Both were made before the second cause was known.

| Try | The script |
|---|---|
| A deadline for the compaction | right in 0 of 3 |
| That, and excising dead tables | right in 1 of 4 |

The deadline is gone again, since a large store would never finish within it.

**Test.** `TestAFullDiskKeepsNoReadMailForPeersThatWereToldOfIt`, `TestDeletedMailIsFreedWhileNoCompactionCanRun`, `TestDroppingDeadTablesLosesNothingAtAnyCut` and `TestOpenBugs/HG5`.

**Cost.** A peer that copies from a full member may have to ask for its tree again, if mail is read meanwhile.

**What remains.** By reading: mail that was unread at the last handover is in the key's root, so it keeps its room until the next key. That is [HG108](HG108.md).
While the leader's disk was full, a file went on at about one part in 3 s, even when the other three had room, which is [HG73](HG73.md). Two of five runs of the script were still filling the disks after minutes for that reason, so it now ends such a send and goes on to the reading.
